"""A write that has waited through a suspend is saved, if both of the machine's clocks stood still.

Only the store's next answer can show such a suspend (replica/src/pull/suspend.rs), and the write
is taken before that. CONTROL=1 lets the clocks run."""

import time

from _faults import CONTROL, ProcessClock, settle, start_gatherer
from losing import create, in_background
from rig import Rig, verdict

PAUSE = 10
rig = Rig("none", limit=180)
rig.init()
start_gatherer(rig)
clock = ProcessClock(rig, with_timer=True)
replica = rig.replica("a", env=clock.env).ready(60)
rig.fault("a", delay_ms=200)
settle(replica)

replica.freeze()
time.sleep(0.1)
writes = [in_background(lambda: create(replica, "k", seconds=30)) for _ in range(5)]
time.sleep(PAUSE)
clock.set(0 if CONTROL else -PAUSE)
replica.thaw()
outcomes = [join() for join in writes]
verdict("saved" in outcomes, f"writes that had waited for {PAUSE} s: {outcomes}")
