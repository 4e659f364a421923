"""K6. promises.md, Exactly once: "A write without a key never does [wait for the gatherer], unless
it asks for pull=strong or has conditions." protocol/writes.md: "Saving never waits for the
gatherer."

Rule W9 (replica/src/write/stamp.rs, `wait_for_checked_deletes`) makes a plain write wait for a
tide, if anybody has sent that replica a delete with `unchanged_since` of one of its rows. During a
takeover the write waits for all of it, or is refused. conditions.md describes the wait; the
promise was not changed.

CONTROL=1 gives the delete another condition.
"""

import os
import time

from rig import Rig, op, premise, until, verdict

rig = Rig()
rig.init()
compactor, replica = rig.compactor("c"), rig.replica("r").ready(60)
premise(until(compactor.gathers, 60), "the compactor gathers")
premise(replica.write(op("incr", "k", "n", by=1))[0] == 200, "a first write")
tide = replica.get("k", "pull=strong")[1]["version"]["tide"]
test = {"exists": True} if os.environ.get("CONTROL") else {"unchanged_since": tide}
compactor.kill()
delete = {"if": [{"table": "t", "key": "k", **test}], "ops": [op("delete", "k")]}
replica.api("POST", "/v1/write?timeout_ms=200", delete)
began = time.time()
status, answer = replica.write(op("incr", "k", "n", by=1))
took = time.time() - began
verdict(status != 200 or took > 1.5, f"the plain write got {status} after {took:.2f} s")
