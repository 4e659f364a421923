"""`repair` gives up saved writes with plain keys, although their segments are intact (FM7).

A stopped fleet's last tides are lost with their copies and cuts. The writes have no conditions, and
no other write has their keys or rows. But their segments have seen the lost tides, so `repair` ends
the history, and the next gatherer drops every proposal from before that (rule K10b). The plan says
so, and the writes are safe to send again.

CONTROL=1 sends them without keys."""

import os

from losing import create, is_cuts, is_tide_copy, kill_all, lose, repair, rows_at, slot, tides
from rig import Rig, premise, verdict

KEYS = [f"row-{number}" for number in range(8)]

rig = Rig("none", limit=120)
rig.init("--snapshot-every=5m")
rig.compactor("c")
writer = rig.replica("a").ready(60)
premise(create(writer, "first", key="first", seconds=20) == "saved", "a first write is saved")
kept = max(map(slot, tides(rig)))
for row in KEYS:
    key = None if os.environ.get("CONTROL") else row
    premise(create(writer, row, key=key, seconds=20) == "saved", "the write is saved")
    premise(rows_at(writer), "it is in a tide")
kill_all(rig)

later = [*tides(rig), *filter(is_tide_copy, rig.listing())]
lose(rig, *(it for it in later if slot(it) > kept), *filter(is_cuts, rig.listing()))
premise(repair(rig).returncode == 0, "the repair ends")
rig.compactor("new")
rows = premise(rows_at(rig.replica("b").ready(60), seconds=30), "the rows are read")
lost = [it for it in KEYS if it not in rows]
verdict(lost, f"{len(lost)} of {len(KEYS)} saved writes are gone")
