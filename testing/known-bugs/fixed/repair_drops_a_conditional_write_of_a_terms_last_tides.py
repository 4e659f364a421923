"""`repair` of a gatherer's last tides drops a saved conditional write if they had another to its
row, and its replica died just after the answer (B2, K1).

The next gatherer did not repeat the verdict. The plan named the row. CONTROL=1 kills no replica.
"""

import time

from _faults import CONTROL, restart_fleet, save, settle, start_gatherer, tides_and_copies
from losing import kill_all, lose, repair, rows_at
from rig import Rig, op, premise, until, verdict


def tide() -> int:
    return a.get("before")[1].get("version", {}).get("tide", 0)


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
gatherer = start_gatherer(rig)
a = rig.replica("a").ready(60)
dying = rig.replica("dying").ready(60)
settle(a)
first = premise(until(tide, 30), "a read") + 1
body = {
    "ops": [op("incr", "order", "n", by=10)],
    "if": [{"table": "t", "key": "order", "exists": False}],
}
status, answer = dying.api("POST", "/v1/write?timeout_ms=25000", body, 30)
if not CONTROL:
    dying.kill()
premise(status == 200, f"a conditional write: {answer}")
save(a, "order")
premise(until(lambda: rows_at(a), 30), "both are gathered")
seen = premise(until(tide, 30), "a read")
premise(until(lambda: tide() > seen + 3, 60), "later tides follow")
gatherer.kill()
time.sleep(0.5)
last = premise(until(tide, 30), "a read")
rig.compactor("next")
premise(until(lambda: tide() > last + 3, 60), "another gatherer takes over")
kill_all(rig)
lose(rig, *tides_and_copies(rig, first, last))
premise(repair(rig).returncode == 0, "the repair succeeds")

b = restart_fleet(rig)[1]
rows = premise(until(lambda: rows_at(b), 40), "a strong read after the repair")
count = rows.get("order", {}).get("counters", {}).get("n", 0)
verdict(count < 10, f"after a saved increment by 10, the counter is {count}")
