"""After `repair` of lost tides with many deletes, the first erases a later write (B2, D12).

A tide repeats the tides of only 256 segments with deletes. CONTROL=1 has fewer.
"""

from _faults import CONTROL, restart_fleet, settle, start_gatherer, strong_rows, tides_and_copies
from losing import create, kill_all, lose, repair, send
from rig import Rig, op, premise, until, verdict


def tide():
    return premise(until(lambda: b.get("row", "pull=strong")[1].get("version"), 30), "a read")[
        "tide"
    ]


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
start_gatherer(rig)
a, b = rig.replica("a").ready(60), rig.replica("b").ready(60)
settle(a)
first = tide() + 1
deleted = send(a, op("delete", "row"), seconds=25)
premise(deleted == "saved" and tide(), "the other replica sees the delete")
premise(create(b, "row", seconds=25) == "saved", "the row is written again")
premise("row" in (strong_rows(a) or ()), "the new row shows")
for number in range(20 if CONTROL else 300):
    premise(send(a, op("delete", f"other-{number}"), seconds=25) == "saved", "another delete")
last = tide()
premise(until(lambda: tide() > last + 3, 60), "later tides follow")
kill_all(rig)
lose(rig, *tides_and_copies(rig, first, last))
premise(repair(rig).returncode == 0, "the repair succeeds")

rows = premise(strong_rows(restart_fleet(rig)[1]), "a strong read after the repair")
verdict("row" not in rows, f"after the repair, the rows are {sorted(rows)}")
