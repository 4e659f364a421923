"""A replica is paused while its segment is on the way. The home moves, the old one is emptied, and
the replica resumes. It must not call that write saved, since the new home never has it (P1, M4).
PAUSE has the seconds between the emptying and that. CONTROL=1 leaves the old home as it is."""

import os
import threading

from _places import HOME, LONDON, Places, save
from proxy import Proxy
from rig import op, premise, verdict

rig = Places()
rig.init("--snapshot-every=1s")
via = Proxy(rig)
compactor, replica = rig.compactor("c"), rig.replica("r", env=via.env).ready(60)
rig.must("places", "set", HOME, LONDON)
save(replica, "row", 3)
is_held, may_go, is_stored = threading.Event(), threading.Event(), threading.Event()


def hold(request, forward):
    """The replica's reads are answered only after its segments, as may happen by chance."""
    if request.method == "PUT" and request.key.startswith("logs/"):
        is_held.set()
        may_go.wait()
    elif is_held.is_set():
        is_stored.wait(15)
    return forward()


via.rule, answers = hold, []
body = {"ops": [op("incr", "late", "n", by=1)]}
path = "/v1/write?timeout_ms=30000"
writer = threading.Thread(target=lambda: answers.append(replica.api("POST", path, body, 40)))
writer.start()
premise(is_held.wait(10), "a segment is sent")
writer.join(0.3)
premise(not answers, "the write waits")
replica.freeze()
rig.must("places", "promote", LONDON)
compactor.kill()
if not os.environ.get("CONTROL"):
    rig.control("us-east", "DELETE", "objects")
writer.join(float(os.environ.get("PAUSE", 12)))
may_go.set()
replica.thaw()
writer.join(1.5)
is_stored.set()
writer.join()
is_there = '"late"' in rig.execute("export", "--bucket", LONDON, check=True).stdout
verdict(answers[0][0] == 200 and not is_there, f"answer: {answers[0]}; it is there: {is_there}")
