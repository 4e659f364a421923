"""A replica that returns from a pause or a cut while nobody gathers marks its answers stale,
although it has just applied a backlog of tides (D7).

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
