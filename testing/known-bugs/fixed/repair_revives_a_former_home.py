"""After a live promotion, the former home loses its final manifest. It must still lead to the new
home, and `repair` must not make a second home of it (P1, P5). CONTROL=1 loses no object."""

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
        verdict(True, "no replica starts on the former home")
saved |= save(east, "east", 10) | save(london, "london", 10)
time.sleep(10)
lacks = [len(saved - keys_at(it)) for it in (london, east)]
verdict(any(lacks), f"of {len(saved)} saved writes, strong scans at the two replicas lack {lacks}")
