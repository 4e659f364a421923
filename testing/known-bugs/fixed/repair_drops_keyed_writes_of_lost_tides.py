"""`repair` of lost tides keeps a saved keyed write whose segment is still there (B2, K1).

CONTROL=1 sends the write without a key."""

from _faults import CONTROL, restart_fleet, settle, start_gatherer, strong_rows, tides_and_copies
from losing import create, kill_all, lose, repair
from rig import Rig, premise, until, verdict


def tide():
    return a.get("before")[1].get("version", {}).get("tide", 0)


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
start_gatherer(rig)
a = rig.replica("a").ready(60)
settle(a)
first = premise(until(tide, 30), "a read") + 1
premise(create(a, "order", key=None if CONTROL else "order-17", seconds=25) == "saved", "a write")
premise("order" in (strong_rows(a) or ()), "it is shown")
last = premise(until(tide, 30), "a read") + 3
premise(until(lambda: tide() > last + 2, 60), "later tides follow")
kill_all(rig)
lose(rig, *tides_and_copies(rig, first, last))
premise(repair(rig).returncode == 0, "the repair succeeds")

shown = premise(strong_rows(restart_fleet(rig)[1]), "a strong read after the repair")
verdict("order" not in shown, f"after the repair, the saved write is there: {'order' in shown}")
