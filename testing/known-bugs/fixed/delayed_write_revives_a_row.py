"""A delayed write with a dated key must not bring back a row, at a replica that started later.

The replica finds the delete in the manifest (rule W10a). CONTROL=1 starts the replica before."""

import time

from _faults import CONTROL, start_gatherer, strong_rows
from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=240)
rig.init("--snapshot-every=1s")
start_gatherer(rig)
a = rig.replica("a").ready(60)
early = CONTROL and rig.replica("b").ready(60)
key = {"Idempotency-Key": f"tidemark:{int(time.time())}.delayed"}
time.sleep(4)
premise(a.write(op("delete", "k"))[0] == 200, "the row is deleted")
tide = a.get("k", "pull=strong")[1]["version"]["tide"]
premise(until(lambda: rig.status()["snapshot"]["tide"] >= tide, 60), "a snapshot has the delete")
b = early or rig.replica("b").ready(60)
status, _ = b.api("POST", "/v1/write", {"ops": [op("incr", "k", "n", by=1)]}, headers=key)
premise(status in (200, 409), "the write has an answer")
shown = strong_rows(b)
premise(shown is not None, "a strong read")
verdict(shown, f"the write got {status}; the deleted row is back: {bool(shown)}")
