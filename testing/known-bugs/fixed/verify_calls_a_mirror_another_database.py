"""`verify` and `repair` work if `places quorum` has left a place with its manifest of a mirror."""

from _places import HOME, LONDON, SYDNEY, Places
from rig import call, premise, verdict

rig = Places()
rig.init("--snapshot-every=2s")
rig.must("places", "set", "--bucket", HOME, HOME, LONDON, SYDNEY)
compactor = rig.compactor_on(HOME, "c")
port, path = rig.stores["sydney"].port, "/sydney/db/manifest"
of_mirror = call(port, "GET", path)[1]
rig.must("places", "quorum", "--experimental", "--bucket", HOME)
compactor.kill()
premise(call(port, "PUT", path, of_mirror)[0] == 200, "the place has its earlier manifest")
repaired = rig.say("repair", "--bucket", HOME, "--accept-loss")
verified = rig.say("verify", "--bucket", HOME)
is_wrong = (
    "did not answer" in verified.stdout + verified.stderr
    or repaired.returncode
    or verified.returncode
)
verdict(is_wrong, "`repair` or `verify` fails, or leaves the place out")
