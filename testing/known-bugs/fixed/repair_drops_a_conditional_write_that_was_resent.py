"""`repair` of lost tides keeps a saved conditional write whose first attempt timed out (B2, K1).

CONTROL=1 lets the first attempt succeed."""

import time

from _faults import CONTROL, restart_fleet, save, settle, start_gatherer, tides_and_copies
from losing import kill_all, lose, repair, rows_at
from rig import Rig, op, premise, until, verdict


def tide():
    return a.get("before")[1].get("version", {}).get("tide", 0)


def send(timeout_ms):
    body = {
        "ops": [op("incr", "order", "n", by=10)],
        "if": [{"table": "t", "key": "order", "exists": False}],
    }
    path = f"/v1/write?timeout_ms={timeout_ms}"
    return a.api("POST", path, body, 30, {"Idempotency-Key": "order-17"})[1]


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
compactor = start_gatherer(rig)
a = rig.replica("a").ready(60)
settle(a)
first = premise(until(tide, 30), "a read") + 1
if not CONTROL:
    compactor.freeze()
    premise(send(500).get("outcome") == "unknown", "the first attempt times out")
    compactor.thaw()
premise("saved" in send(25000), "the write is saved")
save(a, "order")
time.sleep(3)
last = premise(until(tide, 30), "a read") + 3
premise(until(lambda: tide() > last + 2, 60), "later tides follow")
kill_all(rig)
lose(rig, *tides_and_copies(rig, first, last))
premise(repair(rig).returncode == 0, "the repair succeeds")

b = restart_fleet(rig)[1]
rows = premise(until(lambda: rows_at(b), 40), "a strong read after the repair")
count = rows.get("order", {}).get("counters", {}).get("n", 0)
verdict(count < 10, f"after a saved increment by 10, the counter is {count}")
