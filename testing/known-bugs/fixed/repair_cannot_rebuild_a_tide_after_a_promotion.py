"""Just after a promotion, `repair` makes a tide again that is lost with its copy (O31, M4).

CONTROL=1 loses the same objects with no promotion."""

import json
import re
import time

from _places import HOME, Places, save
from _setups import CONTROL, send
from losing import slot
from rig import call, op, premise, verdict

MIRROR = "near=s3://test/mirror"
rig = Places(limit=170)
rig.init("--snapshot-every=2m")
rig.must("places", "set", HOME, MIRROR)
fleet = rig.compactor("c"), rig.replica("r").ready(60)
save(fleet[1], "early", 10)
time.sleep(3)
hole = send(fleet[1], "key", op("incr", "keyed", "n", by=1))[1]["saved"]["seq"]
saved = save(fleet[1], "late", 20)
time.sleep(2)
for node in fleet:
    node.kill()
premise(rig.status()["snapshot"]["tide"] < hole, "no snapshot has passed that tide")
bucket, home = (HOME, "test/db") if CONTROL else (MIRROR, "test/mirror")
if not CONTROL:
    rig.must("places", "promote", MIRROR)
lost = [
    it
    for it in rig.listing(database=home)
    if re.match("tides/|copies/.*/tide-", it) and slot(it) == hole
]
premise(len(lost) == 2, f"the tide has a copy: {lost}")
for key in lost:
    call(rig.store_port, "DELETE", f"/{home}/{key}")
for _ in range(3):
    if rig.say("repair", "--bucket", bucket, "--accept-loss").returncode == 0:
        break
rows = rig.execute("export", "--bucket", bucket, check=True).stdout.splitlines()
lost = saved - {json.loads(it)["key"] for it in rows}
verdict(lost, f"after `repair`, {len(lost)} of {len(saved)} saved writes are lost")
