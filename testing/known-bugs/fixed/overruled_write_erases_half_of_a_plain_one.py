"""A plain write misses a delete with `unchanged_since`, and one with `if_exists` follows it.
Whether the second is refused or saved, the first stays whole. CONTROL=1 leaves the second out."""

import time

from _deletes import send_until_stamped
from _faults import CONTROL, start_gatherer
from proxy import Proxy
from rig import Rig, op, premise, verdict

rig = Rig(limit=120)
rig.init()
start_gatherer(rig)
via = Proxy(rig)
near, far = rig.replica("near", env=via.env).ready(60), rig.replica("far", "sydney").ready(60)
premise(near.write(op("set", "k", "old", value=1))[0] == 200, "a first write")
tide = far.get("k", "pull=strong")[1]["version"]["tide"]
delete = {"if": [{"table": "t", "key": "k", "unchanged_since": tide}], "ops": [op("delete", "k")]}
release, deleted = send_until_stamped(via, near, delete)
rig.fault("far", delay_ms=800)
time.sleep(0.5)
release()
plain = far.write(op("set", "k", "a", value=1), op("set", "k", "b", value=1))
premise(plain[0] == 200 and deleted() == 200, "the plain write and the delete are saved")
if not CONTROL:
    second = {"ops": [op("set", "k", "a", value=2)], "if_exists": True}
    print("the second write got", far.api("POST", "/v1/write", second)[0])
row = near.get("k", "pull=strong")[1]["row"]
verdict(not row or "a" not in row["registers"], f"both writes set `a`, and the row is {row}")
