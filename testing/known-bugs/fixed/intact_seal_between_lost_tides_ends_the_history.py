"""`repair` gives up every later keyed write, also those of intact tides, if the tides on both sides
of a takeover are lost and its seal is NOT (B2, K1). Losing the seal too loses nothing.

It took the seal for the end of the loss. CONTROL=1 loses the seal as well.
"""

from _faults import CONTROL, restart_fleet, settle, start_gatherer, tides_and_copies
from losing import create, is_seal, kill_all, lose, repair, rows_at, verify_complains
from rig import Rig, premise, until, verdict


def tide():
    version = until(lambda: a.get("before", "pull=strong")[1].get("version"), 60)
    return premise(version, "a strong read")["tide"]


def save_keyed(node, row):
    premise(until(lambda: create(node, row, key=row, seconds=10) == "saved", 40), f"{row} is saved")


def counts():
    rows = premise(until(lambda: rows_at(b), 40), "a strong read after the repair")
    return {row: rows.get(row, {}).get("counters", {}).get("n") for row in ROWS}


ROWS = ("old-term", "new-term", "intact")
rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
gatherer = start_gatherer(rig)
a = rig.replica("a").ready(60)
settle(a)
first = tide() + 1
save_keyed(a, "old-term")
gatherer.kill()
premise(until(rig.compactor("next").gathers, 60), "another gatherer takes over")
save_keyed(a, "new-term")
last = tide()
save_keyed(a, "intact")
premise(until(lambda: tide() > last + 3, 60), "later tides follow")
kill_all(rig)
sizes, keys = rig.listing(), tides_and_copies(rig, first, last)
premise(any(is_seal(sizes[key]) for key in keys), "the seal lies among those tides")
lose(rig, *(key for key in keys if CONTROL or not is_seal(sizes[key])))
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
