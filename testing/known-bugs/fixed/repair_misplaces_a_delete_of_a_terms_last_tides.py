"""After `repair` of a gatherer's last tides, a delete in them erases a later write (B2, D12).

The next gatherer did not repeat the delete's tide. CONTROL=1 gives the delete a key.
"""

import time

from _faults import CONTROL, restart_fleet, settle, start_gatherer, strong_rows, tides_and_copies
from losing import create, kill_all, lose, repair, send
from rig import Rig, op, premise, until, verdict


def tide():
    return premise(until(lambda: b.get("row", "pull=strong")[1].get("version"), 30), "a read")[
        "tide"
    ]


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
gatherer = start_gatherer(rig)
a, b = rig.replica("a").ready(60), rig.replica("b").ready(60)
settle(a)
first = tide() + 1
deleted = send(a, op("delete", "row"), key="delete" if CONTROL else None, seconds=25)
premise(deleted == "saved" and tide(), "the other replica sees the delete")
premise(create(b, "row", seconds=25) == "saved", "the row is written again")
premise("row" in (strong_rows(a) or ()), "the new row shows")
gatherer.kill()
time.sleep(0.5)
last = b.get("row")[1]["version"]["tide"]
rig.compactor("next")
premise(until(lambda: tide() > last + 3, 60), "another gatherer takes over")
kill_all(rig)
lose(rig, *tides_and_copies(rig, first, last))
premise(repair(rig).returncode == 0, "the repair succeeds")

rows = premise(strong_rows(restart_fleet(rig)[1]), "a strong read after the repair")
verdict("row" not in rows, f"after the repair, the rows are {sorted(rows)}")
