"""Although every clock is right, `expire` is refused for 20 s after a replica has stopped.

That replica's clock was once ahead, and was corrected in two steps. After one step, deadlines are
up to 10 s late instead. Promise (docs/promises.md, Clocks): `expire` is refused only while a clock
is 15 s ahead, "until they are corrected or stopped".

Cause: `OtherClocks` (replica/src/state/other_clocks.rs) takes the store's uptime less a reading's
for the reading's age. But a clock that was set back has counted less uptime for good
(`next_reading` in gatherer/src/clock.rs). NEW=1 stops nothing, and writes at a replica that has
just started. CONTROL=1 has a clock that was always right."""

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
