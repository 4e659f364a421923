"""A standby whose PUTs are slow does not disturb a healthy fleet (L19, L6).

A compactor in Sydney gathers. One in US-East, whose PUTs take 0.7 s, gets a handover.
Answers are then stale for seconds, and strong reads time out.

`Standing::is_much_nearer` compares only the shortest round trips, and `can_write` passes any PUT of
under a second.

CONTROL=1 leaves the standby healthy."""

import time

from _faults import CONTROL, settle
from losing import create, in_background
from rig import Rig, premise, until, verdict

rig = Rig("cloud", limit=200)
rig.init()
far = rig.compactor("far", "sydney")
premise(until(far.gathers, 60), "the far compactor gathers")
writer, reader = rig.replica("writer").ready(60), rig.replica("reader", "london").ready(60)
settle(writer)
if not CONTROL:
    rig.fault("near", only="writes", delay_ms=700)
near = rig.compactor("near")


def time_to_show(key):
    if create(writer, key) != "saved":
        return 0
    saved = time.time()
    until(lambda: reader.count(key, query="pull=none") == 1, 15)
    return time.time() - saved


calls = []
for number in range(100):
    calls.append(in_background(lambda key=f"k{number}": time_to_show(key)))
    time.sleep(0.3)
times = sorted(it() for it in calls)
verdict(times[-1] > 3.5, f"writes show after {times[50]:.1f} s, at most {times[-1]:.1f} s")
