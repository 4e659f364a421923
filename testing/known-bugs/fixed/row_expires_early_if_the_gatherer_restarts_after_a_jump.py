"""No row expires early if the compactor restarts just after the clocks have jumped (E4).

The only replica with a right clock is paused, and all other clocks jump two hours ahead. The
gatherer's timer must continue that replica's clock. CONTROL=1 has no restart."""

import time

from _faults import CONTROL, Clock, start_gatherer, strong_rows
from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=240)
clock = Clock(rig, 0)
rig.init("--retire-after=3s")
compactor = start_gatherer(rig, "--expire", env=clock.env)
right = rig.replica("right").ready(60)
other = rig.replica("other", env=clock.env).ready(60)
ops = op("set", "hold", "v", value=1), op("expire", "hold", after_s=3600)
premise(until(lambda: right.write(*ops)[0] == 200, 30), "a row with an hour to live")
premise(strong_rows(other) == {"hold"}, "it is shown")
right.freeze()
clock.set(7200)
time.sleep(5)
if not CONTROL:
    compactor.restart()
    premise(until(compactor.gathers, 60), "the compactor gathers again")
is_gone = bool(until(lambda: other.get("hold")[1].get("row", "no answer") is None, 50))
verdict(is_gone, f"the row was deleted within a minute: {is_gone}")
