"""Answers are marked `stale` while tides are stored but the logs cannot be read (D7)."""

import time

from _faults import CONTROL, save, settle, start_gatherer, stop_gathering
from rig import Rig, verdict

rig = Rig("none", limit=180)
rig.init()
start_gatherer(rig)
a, b = rig.replica("a").ready(60), rig.replica("b").ready(60)
settle(a)
if not CONTROL:
    stop_gathering(rig)
save(a, "new")
saved_at, longest = time.time(), 0
while (elapsed := time.time() - saved_at) < 15:
    status, answer = b.get("new")
    if status == 200 and answer["row"]:
        break
    if status == 200 and not answer["stale"]:
        longest = elapsed
    time.sleep(0.05)
verdict(longest > 3, f"an answer that was not stale lacked a write {longest:.1f} s after its save")
