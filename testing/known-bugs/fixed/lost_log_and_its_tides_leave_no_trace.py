"""If a whole log and the tides since its admission are lost, its mark must show that (B2).

CONTROL=1 keeps the tides' copies."""

import time

from _faults import (
    CONTROL,
    cuts,
    restart_fleet,
    segments,
    settle,
    start_gatherer,
    strong_rows,
    tides_and_copies,
)
from losing import alarms, is_in_tides, kill_all, lose, slot, verify_complains
from rig import Rig, premise, until, verdict

rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
start_gatherer(rig)
time.sleep(3)
first = max(map(slot, premise(until(lambda: tides_and_copies(rig, 0), 30), "a tide"))) + 1
settle(rig.replica("a").ready(60))
kill_all(rig)
lost = tides_and_copies(rig, first) + cuts(rig)
lose(rig, *segments(rig), *(filter(is_in_tides, lost) if CONTROL else lost))

fleet = restart_fleet(rig)
shown = strong_rows(fleet[1])
is_gone = shown is not None and "before" not in shown
is_noticed = shown is None or verify_complains(rig) or alarms(*fleet) > 0
verdict(is_gone and not is_noticed, f"the saved write is gone: {is_gone}; noticed: {is_noticed}")
