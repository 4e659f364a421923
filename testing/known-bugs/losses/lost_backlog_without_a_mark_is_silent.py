"""A dead replica's whole backlog is lost with no alarm, if it was too young to have a mark (B2).

While nothing is gathered, a replica saves six writes and dies. The store loses those segments. A
strong read then succeeds without the writes, and `verify` passes. A mark is stored only once a
segment has waited for 2 s (log/src/saved_mark.rs). CONTROL=1 loses nothing."""

from _faults import CONTROL, save, segments, settle, start_gatherer, stop_gathering, strong_rows
from losing import alarms, lose, verify_complains
from rig import Rig, verdict

rig = Rig("none", limit=240)
rig.init("--retire-after=10s")
start_gatherer(rig)
a = rig.replica("a").ready(60)
settle(a)
stop_gathering(rig)
gathered, rows = segments(rig), {f"row{n}" for n in range(6)}
for row in rows:
    save(a, row)
a.kill()
if not CONTROL:
    lose(rig, *segments(rig) - gathered)
rig.fault("all")

shown = strong_rows(rig.replica("b"))
missing = set() if shown is None else rows - shown
is_noticed = shown is None or verify_complains(rig) or alarms(*rig.nodes[1:]) > 0
verdict(missing and not is_noticed, f"{len(missing)} saved writes are gone; noticed: {is_noticed}")
