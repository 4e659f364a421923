"""Rows expire late if the gatherer's clock was ahead, and a longer outage follows (E2).

The next gatherer takes a part of the outage for a jump of the clocks. The outage is made by setting
all clocks forward while only the store runs. CONTROL=1 gives the gatherer a right clock."""

import time

from _faults import CONTROL, Clock, settle, start_gatherer, strong_rows
from launcher import clock_variables
from losing import kill_all
from rig import Rig, op, premise, until, verdict

OUTAGE, LEAD = 900, 0 if CONTROL else 300
rig = Rig("none", limit=300)
clock = Clock(rig, -OUTAGE)
rig.cli("init", "--retire-after=3s", variables=clock.env, check=True)
start_gatherer(rig, "--expire", env=clock_variables(FAKETIME=f"{LEAD - OUTAGE}"))
settle(rig.replica("a", env=clock.env).ready(60))
time.sleep(3)
kill_all(rig)
clock.set(0)
time.sleep(3)

start_gatherer(rig, "--expire")
new = rig.replica("new").ready(60)
ops = op("set", "hold", "v", value=1), op("expire", "hold", after_s=1)
premise(until(lambda: new.write(*ops)[0] == 200, 30), "a row with a second to live")
is_gone = bool(until(lambda: "hold" not in premise(strong_rows(new), "a strong read"), 62, 1))
verdict(not is_gone, f"the due row was deleted within a minute: {is_gone}")
