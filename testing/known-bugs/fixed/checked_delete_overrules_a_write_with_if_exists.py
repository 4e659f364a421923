"""A delete with `unchanged_since` erases no write with `if_exists` that another replica has saved,
and that no tide has yet. CONTROL=1 sends the write without `if_exists`."""

from _faults import CONTROL, start_gatherer
from rig import Rig, op, premise, verdict

rig = Rig(limit=120)
rig.init()
start_gatherer(rig)
near, far = rig.replica("near").ready(60), rig.replica("far", "sydney").ready(60)
premise(near.write(op("set", "k", "old", value=1))[0] == 200, "a first write")
tide = far.get("k", "pull=strong")[1]["version"]["tide"]
rig.fault("far", delay_ms=800)
delete = {"if": [{"table": "t", "key": "k", "unchanged_since": tide}], "ops": [op("delete", "k")]}
write = {"ops": [op("set", "k", "new", value=1)], "if_exists": not CONTROL}
deleted = near.api("POST", "/v1/write?timeout_ms=25000", delete, 40)[0]
premise(deleted == 200, "the delete is saved")
status = far.api("POST", "/v1/write?timeout_ms=25000", write, 40)[0]
row = near.get("k", "pull=strong&timeout_ms=25000", timeout=40)[1]["row"]
is_right = row is not None if status == 200 else status == 409 and row is None
verdict(not is_right, f"the write got {status}, and the row is {row}")
