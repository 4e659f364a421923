"""`repair` of lost tides keeps a keyed write that adds a member to a row from which a later write
removes another (B2, O4).

CONTROL=1 makes the later write a `set`.
"""

from _faults import CONTROL, restart_fleet, settle, start_gatherer, strong_rows, tides_and_copies
from losing import kill_all, lose, repair, send
from rig import Rig, op, premise, until, verdict


def tide():
    return a.get("before")[1].get("version", {}).get("tide", 0)


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
start_gatherer(rig)
a = rig.replica("a").ready(60)
settle(a)
first = premise(until(tide, 30), "a read") + 1
payment = op("add", "order", "tags", member="paid"), op("incr", "account", "n", by=100)
premise(send(a, *payment, key="payment-17", seconds=25) == "saved", "the payment is saved")
premise("account" in (strong_rows(a) or ()), "the payment shows")
later = op("set", "order", "v", value=1) if CONTROL else op("remove", "order", "holds", member="x")
premise(send(a, later, seconds=25) == "saved", "the later write is saved")
premise(strong_rows(a), "a strong read")
last = premise(until(tide, 30), "a read") + 3
premise(until(lambda: tide() > last + 2, 60), "later tides follow")
kill_all(rig)
lose(rig, *tides_and_copies(rig, first, last))
premise(repair(rig).returncode == 0, "the repair succeeds")

shown = premise(strong_rows(restart_fleet(rig)[1]), "a strong read after the repair")
verdict("account" not in shown, f"after the repair, the payment is there: {'account' in shown}")
