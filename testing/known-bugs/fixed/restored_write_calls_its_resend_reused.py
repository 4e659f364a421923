"""After `repair --restore-log`, a write with `if_exists` that is sent again is a repeat (P7).

CONTROL=1 leaves `if_exists` out."""

import os
import time

from losing import BUSY, dated, is_in_log, is_in_tides, is_tide_copy, kill_all, log_seals, lose
from proxy import Proxy
from rig import Rig, op, premise, until, verdict


def send(node, key, **more):
    body = {"ops": [op("incr", "k", "n", by=1)], **more}
    return node.api("POST", "/v1/write", body, 15, {"Idempotency-Key": key})


def stores_no_tides(r, forward):
    return BUSY if r.method == "PUT" and (is_in_tides(r.key) or is_tide_copy(r.key)) else forward()


rig = Rig("none", limit=300)
rig.init("--retire-after=20s")
via = Proxy(rig)
rig.compactor("c", env=via.env)
writer = rig.replica("a", env=via.env).ready(60)
status, first = send(writer, "first")
premise(status == 200, "a first write is saved")
time.sleep(3)
key, more = dated("tidemark:", f"x@{first['home']}"), {"if_exists": not os.environ.get("CONTROL")}

# The write's segments are hidden until its log has ended.
via.rule = stores_no_tides
time.sleep(0.3)
before = rig.listing()
status, answer = send(writer, key, **more)
premise(status == 200, f"the write is saved: {answer}")
kill_all(rig)
hidden = {it: rig.s3("GET", it)[1] for it in rig.listing() if is_in_log(it) and it not in before}
lose(rig, *hidden, *(it for it in rig.listing() if "/saved-" in it))
rig.compactor("new")
reader = rig.replica("b").ready(60)
premise(until(lambda: log_seals(rig), 60), "the log is sealed")
time.sleep(10)
for name, content in hidden.items():
    rig.s3("PUT", name, content)

restored = rig.cli("repair", f"--restore-log={answer['saved']['log']}")
premise(restored.returncode == 0 and reader.count("k", query="pull=strong") == 2, "it is restored")
status, answer = send(reader, key, **more)
verdict(status != 200, f"the write has counted once, and its resend gets {answer.get('code', 200)}")
