"""`repair` drops a saved conditional write of lost tides that span a takeover, although the next
tide repeats its verdict, if the former gatherer had no verdicts to hand on (B2, K1).

It used the verdicts only if they covered all lost tides. CONTROL=1 deletes an unrelated row first.
"""

from _faults import CONTROL, restart_fleet, save, settle, start_gatherer, tides_and_copies
from losing import kill_all, lose, repair, rows_at, send
from rig import Rig, op, premise, until, verdict


def tide():
    version = until(lambda: a.get("before", "pull=strong")[1].get("version"), 60)
    return premise(version, "a strong read")["tide"]


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
gatherer = start_gatherer(rig)
a, dying = rig.replica("a").ready(60), rig.replica("dying").ready(60)
if CONTROL:
    premise(send(a, op("delete", "unrelated"), seconds=25) == "saved", "a delete")
settle(a)
first = tide() + 1
premise(until(lambda: tide() > first + 2, 60), "the first gatherer goes on")
gatherer.kill()
premise(until(rig.compactor("next").gathers, 60), "another gatherer takes over")
tide()
body = {
    "ops": [op("incr", "order", "n", by=10)],
    "if": [{"table": "t", "key": "order", "exists": False}],
}
status, answer = dying.api("POST", "/v1/write?timeout_ms=25000", body, 30)
dying.kill()
premise(status == 200, f"a conditional write: {answer}")
save(a, "order")
last = tide()
premise(until(lambda: tide() > last + 3, 60), "later tides follow")
kill_all(rig)
lose(rig, *tides_and_copies(rig, first, last))
premise(repair(rig).returncode == 0, "the repair succeeds")

b = restart_fleet(rig)[1]
rows = premise(until(lambda: rows_at(b), 40), "a strong read after the repair")
count = rows.get("order", {}).get("counters", {}).get("n", 0)
verdict(count < 11, f"after saved increments by 10 and by 1, the counter is {count}")
