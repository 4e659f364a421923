"""A write with `if_exists` waits for a takeover, if a delete of its row with `unchanged_since` is
undecided (K6, and rule W11).

CONTROL=1 gives the delete another condition.
"""

import os
import time

from _deletes import send_until_stamped
from proxy import Proxy
from rig import Rig, op, premise, until, verdict

rig = Rig()
rig.init()
via = Proxy(rig)
compactor, replica = rig.compactor("c"), rig.replica("r", env=via.env).ready(60)
premise(until(compactor.gathers, 60), "the compactor gathers")
premise(replica.write(op("incr", "k", "n", by=1))[0] == 200, "a first write")
tide = replica.get("k", "pull=strong")[1]["version"]["tide"]
test = {"exists": True} if os.environ.get("CONTROL") else {"unchanged_since": tide}
delete = {"if": [{"table": "t", "key": "k", **test}], "ops": [op("delete", "k")]}
release, _ = send_until_stamped(via, replica, delete)
compactor.kill()
release()
began = time.time()
write = {"ops": [op("incr", "k", "n", by=1)], "if_exists": True}
status, answer = replica.api("POST", "/v1/write", write)
took = time.time() - began
verdict(took > 1.5, f"the write got {status} after {took:.2f} s")
