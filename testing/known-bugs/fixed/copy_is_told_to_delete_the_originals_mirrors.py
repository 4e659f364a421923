"""A copy of a home is named without mirrors, as docs/runbook/recovery.md says. The original still
uses its mirror, so `places set` must not offer that for deletion, as it does on the original."""

from _places import HOME, LONDON, Places
from rig import call, premise, verdict

COPY = "s3://test/copy"
rig = Places()
rig.init()
rig.must("places", "set", HOME, LONDON)
for key in rig.listing():
    stored = call(rig.store_port, "PUT", f"/test/copy/{key}", rig.s3("GET", key)[1])
    premise(stored[0] == 200, "an object is copied")
on_copy = rig.say("places", "set", "--bucket", COPY, f"us-east={COPY}")
premise(on_copy.returncode == 0, "the copy is named")
on_original = rig.say("places", "set", HOME)
offers = ["can delete" in it.stdout for it in (on_copy, on_original)]
verdict(offers != [False, True], f"the copy and the original offer to delete the mirror: {offers}")
