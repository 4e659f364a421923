"""No row expires early if the only right clock was the gatherer's when the others jumped (E4).

A new compactor takes over, and that replica is then paused.
CONTROL=1 leaves the trigger out."""

import time

from _faults import CONTROL, Clock, start_gatherer, strong_rows
from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=240)
clock = Clock(rig, 0)
rig.init("--retire-after=3s")
right = rig.replica("right").ready(60)
premise(until(right.gathers, 30), "the replica gathers")
other = rig.replica("other", env=clock.env).ready(60)
ops = op("set", "hold", "v", value=1), op("expire", "hold", after_s=3600)
premise(until(lambda: right.write(*ops)[0] == 200, 30), "a row with an hour to live")
premise(strong_rows(other) == {"hold"}, "it is shown")
if CONTROL:
    start_gatherer(rig, "--expire", env=clock.env)
clock.set(7200)
time.sleep(5)
if not CONTROL:
    start_gatherer(rig, "--expire", env=clock.env)
right.freeze()
is_gone = bool(until(lambda: other.get("hold")[1].get("row", "no answer") is None, 45))
verdict(is_gone, f"the row was deleted within a minute: {is_gone}")
