"""`repair` keeps every keyed write if a replica was stopped with SIGTERM during the lost tides,
and has deleted its log's seals (B2, K1). CONTROL=1 stops none.
"""

from _faults import CONTROL, restart_fleet, settle, start_gatherer, tides_and_copies
from losing import create, kill_all, lose, repair, rows_at, verify_complains
from rig import Rig, premise, until, verdict


def tide():
    version = until(lambda: a.get("before", "pull=strong")[1].get("version"), 60)
    return premise(version, "a strong read")["tide"]


def save_keyed(node, row):
    premise(until(lambda: create(node, row, key=row, seconds=10) == "saved", 40), f"{row} is saved")


def counts():
    rows = premise(until(lambda: rows_at(b), 40), "a strong read after the repair")
    return {row: rows.get(row, {}).get("counters", {}).get("n") for row in ROWS}


ROWS = ("early", "late", "intact")
rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
start_gatherer(rig)
a = rig.replica("a").ready(60)
other = rig.replica("other").ready(60)
settle(other)
settle(a)
first = tide() + 1
save_keyed(a, "early")
if not CONTROL:
    other.stop()
    stopped = tide()
    premise(until(lambda: tide() > stopped + 30, 60), "its log is retired")
save_keyed(a, "late")
last = tide()
save_keyed(a, "intact")
premise(until(lambda: tide() > last + 3, 60), "later tides follow")
kill_all(rig)
lose(rig, *tides_and_copies(rig, first, last))
premise(repair(rig).returncode == 0, "the repair succeeds")
is_damaged = verify_complains(rig)

b = restart_fleet(rig)[1]
repaired = counts()
for row in ROWS:
    save_keyed(b, row)
resent = counts()
verdict(
    is_damaged or {*repaired.values(), *resent.values()} != {1},
    f"after the repair: {repaired}; after sending all again: {resent}; damaged: {is_damaged}",
)
