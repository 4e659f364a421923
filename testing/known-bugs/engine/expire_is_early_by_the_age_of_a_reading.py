"""`expire` still sets an early deadline while one clock that counts is right, by up to 10 s.

The store, the compactor and one replica are 14 s behind, and an idle replica is right. Breaks the
new promise in docs/promises.md, Clocks: "`expire` sets no early deadline while one clock that
counts is right. It counts from the latest of them."

Cause: `Times::for_expiry` in crates/replica/src/state/times.rs takes each machine's last reading
for its time now. An idle replica gives one every 10 s. CONTROL=1 has right clocks.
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
