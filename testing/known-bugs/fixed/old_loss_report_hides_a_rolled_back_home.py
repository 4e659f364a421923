"""A mirror's tides show a rolled-back home, also after an earlier `repair` (M18, M4, M5).

CONTROL=1 leaves out the earlier loss and its repair."""

import json
import time

from _places import HOME, LONDON, Places, save
from _setups import CONTROL
from losing import is_cuts, is_in_tides, is_tide_copy, lose, slot, tides
from rig import premise, until, verdict


def run_fleet(name):
    return rig.compactor(f"c-{name}"), rig.replica(f"r-{name}").ready(60)


def exported(bucket):
    done = rig.execute("export", "--bucket", bucket)
    return done.returncode, {json.loads(it)["key"] for it in done.stdout.splitlines()}


rig = Places(limit=240)
rig.init("--snapshot-every=20s", "--retire-after=10s")
fleet = run_fleet("first")
save(fleet[1], "first", 30)
for node in fleet:
    node.kill()
if not CONTROL:
    # Only a way to make `repair` accept something. It loses no write.
    kept = max(map(slot, tides(rig))) - 10
    later = [it for it in rig.listing() if is_in_tides(it) or is_tide_copy(it)]
    lose(rig, *(it for it in later if slot(it) > kept), *filter(is_cuts, rig.listing()))
    rig.must("repair", "--bucket", HOME, "--accept-loss")
    premise(any("accepted-loss" in it for it in rig.listing()), "the repair is reported")
rig.must("places", "set", HOME, LONDON)
fleet = run_fleet("second")
time.sleep(5)
for _ in range(2):  # The mirror gets a new snapshot, and the next is 20 s away.
    before = rig.s3("GET", "manifest")
    premise(
        until(
            lambda before=before: (
                save(fleet[1], "second", 1) and rig.s3("GET", "manifest") != before
            ),
            60,
        ),
        "a snapshot",
    )
time.sleep(2)
premise("is intact" in rig.say("verify", "--bucket", HOME).stdout, "the database is sound again")
rig.control("us-east", "POST", "backup")
saved = save(fleet[1], "saved", 20)
time.sleep(3)
for node in fleet:
    node.kill()
rig.control("us-east", "POST", "rollback")

code, rows = exported(HOME)
print(f"export exits with {code}, and has {len(saved & rows)} of {len(saved)} saved writes")
said = rig.say("places", "promote", LONDON, "--accept-loss", "--began-empty").stdout
code, rows = exported(LONDON)
premise(code == 0, "the promoted database is exported")
verdict(
    saved - rows,
    f"the promoted mirror lacks {len(saved - rows)} of {len(saved)} saved writes. The command says "
    f"that nothing is lost: {'nothing is lost' in said}",
)
