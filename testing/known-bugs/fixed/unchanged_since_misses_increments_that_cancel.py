"""X15, X4: `unchanged_since` is false after two saved writes whose increments cancel.

A read shows an increment before a tide has it. Two others then sell 5 and return 5, and all three
land in one tide (the gatherer is paused for under a second). A delete with `unchanged_since` of the
read's version is refused, although the row has the value that was read.

CONTROL=1 lets a tide take the first increment before the other two.
"""

import os
import time

from rig import Rig, op, premise, verdict

rig = Rig(latency="none", limit=120)
rig.init()
compactor = rig.compactor("c")
replica = rig.replica("r").ready(60)

passed = 0
for row in "abcde":
    time.sleep(2)
    compactor.freeze()
    time.sleep(0.05)
    premise(replica.write(op("incr", row, "free", by=10))[0] == 200, "the stock is saved")
    version = replica.get(row)[1]["version"]
    if os.environ.get("CONTROL"):
        compactor.thaw()
        time.sleep(1)
    for by in -5, 5:
        premise(replica.write(op("incr", row, "free", by=by))[0] == 200, "a later write is saved")
    compactor.thaw()
    body = {"if": [{"table": "t", "key": row, "unchanged_since": version}]}
    body["ops"] = [op("delete", row)]
    status, answer = replica.api("POST", "/v1/write?timeout_ms=15000", body, 20)
    premise(status in (200, 409), f"a final answer, and not {answer}")
    passed += status == 200
verdict(passed, f"{passed} of 5 deletes passed `unchanged_since` after two later writes")
