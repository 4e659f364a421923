"""`places promote` does not take a lost tide for the end of the tides (M4, FM6, O31).

The home has lost one tide with its copy, after every process had read it, so the database runs on.
CONTROL=1 runs `repair` before the promotion. CONTROL=2 loses nothing."""

import json
import os
import time

from _places import HOME, LONDON, Places, is_ready, save
from _setups import CONTROL
from losing import create, is_in_tides, is_tide_copy, lose, slot, tides
from rig import premise, verdict

rig = Places(limit=200)
rig.init("--snapshot-every=2m", "--retire-after=10s")
rig.must("places", "set", HOME, LONDON)
fleet = rig.compactor("c"), rig.replica("r").ready(60)
save(fleet[1], "early", 10)
time.sleep(3)
hole = max(map(slot, tides(rig)))
saved = {f"keyed-{it:02}" for it in range(20)}
premise(
    all(create(fleet[1], it, key=it, seconds=10) == "saved" for it in saved), "writes are saved"
)
time.sleep(2)
premise(rig.status()["snapshot"]["tide"] < hole, "no snapshot has passed that tide")
if os.environ.get("CONTROL") != "2":
    lose(
        rig,
        *(it for it in rig.listing() if (is_in_tides(it) or is_tide_copy(it)) and slot(it) == hole),
    )
if CONTROL:
    rig.must("repair", "--bucket", HOME, "--accept-loss")
promoted = rig.say("places", "promote", LONDON)
for node in fleet:
    node.restart()
print("the replica gets ready:", is_ready(fleet[1], 20))
time.sleep(3)
print("a default read of keyed-00:", fleet[1].get("keyed-00"))
for node in fleet:
    node.kill()
for _ in range(3):
    if rig.say("repair", "--bucket", HOME, "--accept-loss").returncode == 0:
        break
rows = rig.execute("export", "--bucket", HOME)
premise(rows.returncode == 0, f"the database is exported: {rows.stderr}")
lost = saved - {json.loads(it)["key"] for it in rows.stdout.splitlines()}
verdict(
    lost,
    f"the promotion exits with {promoted.returncode}. After `repair`, {len(lost)} of {len(saved)} "
    "saved writes are lost",
)
