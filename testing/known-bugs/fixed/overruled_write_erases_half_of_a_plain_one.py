"""A plain write and then one with `if_exists` both miss a delete with `unchanged_since`. The second
is overruled, and replaces no value of the first. CONTROL=1 leaves the second out."""

import time

from _faults import CONTROL, start_gatherer
from losing import in_background
from rig import Rig, op, premise, verdict

rig = Rig(limit=120)
rig.init()
start_gatherer(rig)
near, far = rig.replica("near").ready(60), rig.replica("far", "sydney").ready(60)
premise(near.write(op("set", "k", "old", value=1))[0] == 200, "a first write")
tide = far.get("k", "pull=strong")[1]["version"]["tide"]
rig.fault("far", delay_ms=800)
time.sleep(0.5)
delete = {"if": [{"table": "t", "key": "k", "unchanged_since": tide}], "ops": [op("delete", "k")]}
deleting = in_background(lambda: near.api("POST", "/v1/write", delete))
plain = far.write(op("set", "k", "a", value=1), op("set", "k", "b", value=1))
premise(plain[0] == 200 and deleting()[0] == 200, "the plain write and the delete are saved")
if not CONTROL:
    second = {"ops": [op("set", "k", "a", value=2)], "if_exists": True}
    premise(far.api("POST", "/v1/write", second)[0] == 200, "the second write is saved")
row = near.get("k", "pull=strong")[1]["row"]
verdict(not row or "a" not in row["registers"], f"both writes set `a`, and the row is {row}")
