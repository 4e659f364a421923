"""Replicas take `expire` again once all clocks, which were ahead, are corrected (E5, L6).

CONTROL=1 leaves the clocks right."""

import time

from _faults import CONTROL, Clock, save, start_gatherer
from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=240)
clock = Clock(rig, 0 if CONTROL else 1800)
rig.init("--retire-after=3s")
compactor = start_gatherer(rig, "--expire", env=clock.env)
replica = rig.replica("a", env=clock.env).ready(60)
save(replica, "before")
clock.set(0)
time.sleep(2)
compactor.restart()
premise(until(compactor.gathers, 60), "the compactor gathers again")
save(replica.restart().ready(60), "after")
# The clocks of the ended logs count for 20 s.
expire = op("expire", "hold", after_s=3600)
until(lambda: replica.write(expire)[0] == 200, 45, every=1)
answer = replica.write(expire)[1].get("detail", "saved")
verdict("clock" in answer, f"45 s after the restarts: {answer}")
