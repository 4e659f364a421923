"""A write with `if_exists` waits for a takeover, if its replica has an undecided delete of its
row with `unchanged_since` (K6, and rule W9).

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
write = {"ops": [op("incr", "k", "n", by=1)], "if_exists": True}
status, answer = replica.api("POST", "/v1/write", write)
took = time.time() - began
verdict(took > 1.5, f"the write got {status} after {took:.2f} s")
