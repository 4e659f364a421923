"""A plain write does not wait for the gatherer, although its replica has an undecided delete of its
row with `unchanged_since` (K6).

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
status, answer = replica.write(op("incr", "k", "n", by=1))
took = time.time() - began
verdict(status != 200 or took > 1.5, f"the plain write got {status} after {took:.2f} s")
