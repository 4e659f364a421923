"""A deleted row stays deleted through a `repair` of lost tides (B8, D12).

`gather_lost` in admin/src/repair/order.rs gives a keyed delete the first tide that can have
accepted it. If it was accepted later, the writes that it has overruled meanwhile seem to have seen
it. The plan names the row. CONTROL=1 keeps the tides' copies.
"""

import time

from _faults import (
    CONTROL,
    restart_fleet,
    settle,
    start_gatherer,
    stop_gathering,
    strong_rows,
    tides_and_copies,
)
from losing import create, in_background, is_in_tides, kill_all, lose, repair, send
from rig import Rig, op, premise, until, verdict


def tide():
    return premise(until(lambda: b.get("row")[1].get("version"), 30), "a read")["tide"]


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
start_gatherer(rig)
a, b = rig.replica("a").ready(60), rig.replica("b").ready(60)
settle(a)
first = tide() + 1
stop_gathering(rig)
deleting = in_background(lambda: send(a, op("delete", "row"), key="delete", seconds=25))
time.sleep(0.5)
checked = tide()
premise(until(lambda: tide() > checked + 1, 20, 0.05), "tides go on")
premise(create(b, "row", seconds=10) == "saved", "a concurrent write is saved")
rig.fault("all")
premise(deleting() == "saved", "the delete is saved")
premise(strong_rows(b) == {"before"}, "it has overruled the write")
last = tide() + 1
premise(until(lambda: tide() > last + 2, 60), "later tides follow")
kill_all(rig)
lost = tides_and_copies(rig, first, last)
lose(rig, *(filter(is_in_tides, lost) if CONTROL else lost))
premise(repair(rig).returncode == 0, "the repair succeeds")

rows = premise(strong_rows(restart_fleet(rig)[1]), "a strong read after the repair")
verdict("row" in rows, f"after the repair, the rows are {sorted(rows)}")
