"""One replica is dead. A strong delete at a healthy one runs out of time, and is refused. Every
write with `if_exists` to that row then failed, at every replica, until the dead one was retired.
The waiting write named only the intent's log to the gatherer, but the dead log held the tidemark.
CONTROL=1 leaves out the delete."""

import os
import time

from _faults import CONTROL, start_gatherer
from rig import Rig, op, premise, verdict

rig = Rig(limit=500)
rig.init()
start_gatherer(rig)
a, b, dead = rig.replica("a"), rig.replica("b", "london"), rig.replica("dead", "sydney")
for it in (a, b, dead):
    it.ready(60)
premise(a.write(op("set", "k", "old", value=1))[0] == 200, "a first write")
tide = a.get("k", "pull=strong")[1]["version"]["tide"]
dead.kill()
if not CONTROL:
    delete = {
        "if": [{"table": "t", "key": "k", "unchanged_since": tide}],
        "ops": [op("delete", "k")],
    }
    wait = os.environ.get("DELETE_MS", 2000)
    status, answer = a.api("POST", f"/v1/write?pull=strong&timeout_ms={wait}", delete, 30)
    premise(answer.get("outcome") == "refused", f"the delete is refused: {answer}")
began, failures = time.time(), []
while time.time() - began < int(os.environ.get("SECONDS_", 40)):
    update = {"ops": [op("set", "k", "new", value=1)], "if_exists": True}
    status, answer = (a, b)[len(failures) % 2].api("POST", "/v1/write", update)
    if status == 200:
        break
    failures.append(answer["code"])
took = time.time() - began
verdict(took > 15, f"the last write got {status} after {took:.0f} s and the failures {failures}")
