"""`expire` must set no early deadline if the only right clock leads the others by 8 s (E4).

The store, the compactor and the writer are behind. The writer starts when the right replica has
been idle for a while. CONTROL=1 has right clocks."""

import time

from _faults import CONTROL, Clock, save, start_gatherer
from rig import Rig, op, premise, verdict

rig = Rig("none", limit=180)
clock = Clock(rig, 0 if CONTROL else -8)
rig.init()
start_gatherer(rig, "--expire", env=clock.env)
right = rig.replica("right").ready(60)
save(right, "reading")
time.sleep(8)
writer = rig.replica("writer", env=clock.env).ready(60)
early = []
for number in range(15):
    began, key = time.time(), f"hold{number}"
    is_saved = writer.write(op("incr", key, "n", by=1), op("expire", key, after_s=600))[0] == 200
    if is_saved and (row := writer.get(key)[1].get("row")):
        early.append(round(began + 600 - row["registers"]["_expires"], 1))
    time.sleep(0.3)
premise(early, "`expire` is taken")
verdict(max(early) > 0.1, f"deadlines are early by {early} s")
