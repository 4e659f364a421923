"""`expire` works after a replica has stopped whose clock was once ahead, and was corrected.

NEW=1 stops nothing, and writes at a replica that has just started."""

import os
import time
from collections import Counter

from _faults import CONTROL, save, start_gatherer
from launcher import clock_variables
from rig import Rig, op, verdict

rig = Rig("none", limit=240)
rig.init()
start_gatherer(rig, "--expire")
file = rig.folder / "clock"


def set_clock(lead):
    file.with_suffix(".new").write_text(f"+{0 if CONTROL else lead}")
    file.with_suffix(".new").rename(file)


set_clock(24)
clock = clock_variables(FAKETIME_TIMESTAMP_FILE=str(file), FAKETIME_CACHE_DURATION="1")
writer, corrected = rig.replica("writer").ready(60), rig.replica("b", env=clock).ready(60)
for lead in (12, 0):
    save(corrected, "reading")
    set_clock(lead)
    time.sleep(9.5)
save(corrected, "reading")
time.sleep(15)
if os.environ.get("NEW"):
    writer = rig.replica("new").ready(60)
else:
    corrected.stop()
answers = Counter()
for _ in range(15):
    answers[writer.write(op("expire", "hold", after_s=30))[1].get("detail", "saved")] += 1
    time.sleep(1)
verdict(any("clock" in it for it in answers), dict(answers))
