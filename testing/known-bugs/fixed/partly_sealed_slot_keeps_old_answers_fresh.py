"""D7, D39: an answer with `stale: false` comes from a replica whose gatherer is at most 2.5 s
behind any undamaged log. In a quorum, answers lack saved writes for longer, and are called fresh.

A gatherer seals the log of a paused replica, the seal lands in only one bucket, and the gatherer
dies. The replica resumes, does not reach that bucket, and goes on saving in the other two. The
successor's own seals are slow.

Cause: on `Found::Seal`, `ReaderTask::run` (crates/gatherer/src/reader.rs) clears `at_end`, which
means "read up to now, for ever", and stops probing. But `fetch_segment`
(crates/log/src/quorum_segments.rs) reports a slot that is only `PartlySealed` in the same way.

Control: CONTROL=1 lets no seal land. The successor's seals are as slow, and it reads the writes or
says that it is behind.
"""

import os
import threading
import time

from _quorum import Quorum, say
from proxy import Proxy
from rig import op, premise, until, verdict

CONTROL = os.environ.get("CONTROL") == "1"
rig = Quorum("--retire-after=6s", latency="none", limit=150)
sealed = threading.Event()


def via(place, rule):
    proxy = Proxy(rig, rule)
    proxy.store_port = rig.stores[place].port
    url = proxy.env["AWS_ENDPOINT_URL"]
    return (
        proxy.env
        if place == "us-east"
        else {f"TIDEMARK_PLACE_{place.upper()}_AWS_ENDPOINT_URL": url}
    )


def holds_seals(request, forward):
    """From the first seal on, the dying gatherer stores nothing more there."""
    if request.method == "PUT" and "/logs/" in request.path:
        sealed.set()
    if request.method == "PUT" and sealed.is_set():
        return None
    return forward()


env = via("london", holds_seals) | via("sydney", holds_seals)
if CONTROL:
    env |= via("us-east", holds_seals)
first = rig.start("compactor", "first", "us-east", env=env)
premise(until(first.ready(60).gathers, 30), "the first compactor gathers")
second = rig.start("compactor", "second", "london")
writer, reader = (
    rig.start("replica", "writer", "sydney").ready(60),
    rig.start("replica", "reader", "london").ready(60),
)
status, answer = writer.write(op("incr", "row", "n", by=1))
premise(status == 200 and until(first.gathers, 20), "a write is saved")
log = answer["saved"]["log"]
time.sleep(2)

for place in rig.stores:
    rig.fault_at(place, "second", delay_ms=30000, only="writes", folder="logs")
writer.freeze()
rig.fault_at("us-east", "writer", cut="reset")
premise(sealed.wait(30), "the gatherer seals the paused replica's log")
time.sleep(0.3)
first.kill()
premise(until(second.gathers, 30), "the second compactor takes over")
writer.thaw()
say("the writer has resumed")

saved, worst, end = [], (0, None), time.time() + 12
while time.time() < end:
    status, answer = writer.api(
        "POST", "/v1/write?timeout_ms=1000", {"ops": [op("incr", "row", "n", by=1)]}
    )
    if status == 200:
        saved.append((time.time(), answer["saved"]))
    began = time.time()
    status, read = reader.get("row")
    if status == 200 and not read["stale"]:
        logs = read["version"]["logs"]
        lacked = [
            began - read["age_ms"] / 1000 - at
            for at, it in saved
            if logs.get(str(it["log"]), it["seq"]) < it["seq"]
        ]
        worst = max(worst, (max(lacked, default=0), read["age_ms"]), key=lambda it: it[0])
    time.sleep(0.05)

premise(
    any(it["log"] == log for _, it in saved), f"the replica goes on saving in its log: {saved[:1]}"
)
verdict(
    worst[0] > 2.7,
    f"a fresh answer lacked a write from {worst[0]:.1f} s before its age of {worst[1]} ms began",
)
