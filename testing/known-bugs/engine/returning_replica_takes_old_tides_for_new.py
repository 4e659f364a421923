"""A replica that returns from a pause or a cut while nobody gathers answers `stale: false`, with an
age of under a second, although the last tide is many seconds old and it lacks writes that were
saved then (D7; promises.md: "stale from 2 s after the last tide until the successor has read every
log").

`Gathering::on_tide` (replica/src/state/gathering.rs) moves the time of the last tide on by three
times the gap between two tides, up to the present. So a backlog that spans a third of the absence
makes its last tide look new.

FAULT=cut cuts the replica off in place of the pause. CONTROL=1 leaves it running."""

import os
import time

from _faults import CONTROL, save, settle, start_gatherer
from rig import Rig, premise, verdict

CUT = os.environ.get("FAULT") == "cut"
rig = Rig("none", limit=180)
rig.init()
gatherer = start_gatherer(rig)
a, b = rig.replica("a").ready(60), rig.replica("b").ready(60)
settle(a)
if not CONTROL:
    rig.fault("b", cut="reset") if CUT else b.freeze()
time.sleep(12)
gatherer.kill()
save(a, "new")
saved_at = time.time()
a.kill()
if not CONTROL:
    time.sleep(10)
    rig.fault("b") if CUT else b.thaw()
longest, age, row = 0, None, None
while not row and (elapsed := time.time() - saved_at) < 60:
    status, answer = b.get("new")
    row = answer.get("row")
    if status == 200 and not row and not answer["stale"]:
        longest, age = elapsed, answer["age_ms"]
    time.sleep(0.05)
premise(row, "the replica takes over, and shows the write")
verdict(
    longest > 5,
    f"an answer that was not stale (age_ms {age}) lacked a write {longest:.1f} s after its save",
)
