"""A replica that restarts takes `expire`, although another's clock is far behind (E5, L6).

CONTROL=1 has a lag of 40 s, which leaves no note."""

import time
from collections import Counter

from _faults import CONTROL, save, start_gatherer
from launcher import clock_variables
from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=240)
rig.init("--snapshot-every=1s")
start_gatherer(rig)
right = rig.replica("right").ready(60)
time.sleep(32)
save(right, "reading")
lag = clock_variables(FAKETIME="-40" if CONTROL else "-300")
save(rig.replica("behind", env=lag).ready(60), "reading")
time.sleep(16)
expire = op("expire", "hold", after_s=3600)
premise(until(lambda: right.write(expire)[0] == 200, 20), "`expire` works before the restart")
right.restart().ready(60)
answers = Counter()
for _ in range(8):
    answers[right.write(expire)[1].get("detail", "saved")] += 1
    time.sleep(0.5)
verdict(any("clock" in it for it in answers), dict(answers))
