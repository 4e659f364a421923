"""`expire` sets no early deadline while the only right clock is that of an idle replica (E4).

The store, the compactor and one replica are 14 s behind. The idle replica gives a reading only
every 10 s. CONTROL=1 has right clocks.
"""

import os
import time

from launcher import clock_variables
from rig import Rig, op, premise, verdict

rig = Rig("none", limit=90)
clock = clock_variables(FAKETIME="+0" if os.environ.get("CONTROL") else "-14")
rig.store.environment |= clock
rig.store.restart().await_ready()
rig.init()
rig.compactor("c", "us-east", "--expire", env=clock)
writer, right = rig.replica("writer", env=clock).ready(), rig.replica("right").ready()
time.sleep(5)
early = []
for number in range(25):
    began, key = time.time(), f"hold{number}"
    if writer.write(op("incr", key, "n", by=1), op("expire", key, after_s=30))[0] == 200:
        early.append(round(began + 30 - writer.get(key)[1]["row"]["registers"]["_expires"], 1))
    time.sleep(1)
premise(early, "`expire` is taken")
verdict(max(early) > 2, f"deadlines of 30 s are early by {early} s")
