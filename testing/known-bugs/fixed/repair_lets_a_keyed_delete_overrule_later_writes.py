"""After `repair` of lost tides, a keyed delete does not win over a later plain write (B2).

CONTROL=1 sends the delete without a key."""

from _faults import (
    CONTROL,
    restart_fleet,
    save,
    settle,
    start_gatherer,
    strong_rows,
    tides_and_copies,
)
from losing import kill_all, lose, repair, send
from rig import Rig, op, premise, until, verdict


def tide():
    return a.get("before")[1].get("version", {}).get("tide", 0)


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
start_gatherer(rig)
a = rig.replica("a").ready(60)
save(a, "order")
settle(a)
first = premise(until(tide, 30), "a read") + 1
outcome = send(a, op("delete", "order"), key=None if CONTROL else "cancel-17", seconds=25)
premise(outcome == "saved", "the delete is saved")
premise(strong_rows(a) == {"before"}, "the row is gone")
save(a, "order")
premise("order" in (strong_rows(a) or ()), "the row is back")
last = premise(until(tide, 30), "a read") + 3
premise(until(lambda: tide() > last + 2, 60), "later tides follow")
kill_all(rig)
lose(rig, *tides_and_copies(rig, first, last))
premise(repair(rig).returncode == 0, "the repair succeeds")

shown = premise(strong_rows(restart_fleet(rig)[1]), "a strong read after the repair")
verdict("order" not in shown, f"after the repair, the later write is there: {'order' in shown}")
