"""After a live promotion, the former home loses one object: its final manifest. A replica that
still has that URL in --bucket no longer starts, and the operator runs `repair` there, as the
runbook says for a lost manifest ("What is lost: nothing"). It puts back the manifest from before
the promotion. The database now has two homes. Each saves writes that the other never shows, and
strong reads lack saved writes. Breaks P1, P5 and "no single lost object costs a saved write"
(docs/lost-objects.md).

Cause: `freeze` in crates/admin/src/places/promote/moving.rs stores the final manifest without a
copy, so `restore_lost` in repair/manifest.rs takes the one before for the newest.
CONTROL=1 loses no object."""

import os
import time

from _places import HOME, LONDON, Places, is_ready, keys_at, save
from launcher import DATABASE_URL
from rig import premise, verdict

rig = Places()
rig.init("--snapshot-every=1s", "--retire-after=5s")
compactor, east = rig.compactor("c"), rig.replica("east").ready(60)
rig.must("places", "set", HOME, LONDON)
saved = save(east, "before", 10)
time.sleep(3)
rig.must("places", "promote", LONDON)
compactor.kill()
rig.compactor_on(LONDON, "c2", "london")
london = rig.replica("london", "london", bucket=LONDON).ready(60)
saved |= save(east.restart().ready(60), "moved", 10)  # It finds the new home through the old one.

if not os.environ.get("CONTROL"):
    premise(rig.lose("manifest"), "the manifest is lost")
if not is_ready(east.restart(), 15):
    print(east.log.read_text().splitlines()[-1])
    rig.say("verify", "--bucket", DATABASE_URL)
    rig.say("repair", "--bucket", DATABASE_URL, "--accept-loss")
    if not is_ready(east.restart()):
        verdict(False, "no replica starts on the former home")
saved |= save(east, "east", 10) | save(london, "london", 10)
time.sleep(10)
lacks = [len(saved - keys_at(it)) for it in (london, east)]
verdict(any(lacks), f"of {len(saved)} saved writes, strong scans at the two replicas lack {lacks}")
