"""While LIST fails, a strong read misses the saved writes behind many lost segments, if the log's
mark is lost too. Breaks D6.

The store loses 270 segments of one replica, and each mark of how far that log is saved. The replica
saves more writes and dies. Without LIST a drain probes no further than 256 slots, or fewer in a
larger fleet. No number of probes can be enough. CONTROL=1 lets LIST work."""

import os
import time

from losing import (
    BUSY,
    STORED,
    create,
    in_background,
    puts_segment,
    rows_at,
    slot,
)
from proxy import Proxy
from rig import Rig, premise, verdict

rig = Rig(19000, limit=240)
rig.init("--retire-after", "10m")


def no_list(request, forward):
    return (
        BUSY
        if request.is_list and "logs" in request.path and not os.environ.get("CONTROL")
        else forward()
    )


c = rig.compactor("c", env=Proxy(rig, no_list).env)
via = Proxy(rig)
a = rig.replica("a", env=via.env).ready()
b = rig.replica("b").ready()
premise(create(a, "before") == "saved" and "before" in rows_at(b), "a first write")
time.sleep(1)

LOST, lost_slots = int(os.environ.get("LOST", 270)), set()


def lose_many(request, forward):
    if request.method == "PUT" and "/saved-" in request.key:
        return STORED
    if puts_segment(request) and len(lost_slots) < LOST:
        lost_slots.add(slot(request.key))
    return STORED if puts_segment(request) and slot(request.key) in lost_slots else forward()


via.rule = lose_many
end = time.time() + 150
while len(lost_slots) < LOST and time.time() < end:
    in_background(lambda: create(a, "in-the-hole", seconds=1))
    time.sleep(0.05)
saved = [f"row{n}" for n in range(8) if create(a, f"row{n}", seconds=5) == "saved"]
a.kill()
premise(len(lost_slots) == LOST and saved, "writes are saved behind a long hole")

rows = rows_at(b, seconds=5)
missed = [] if rows is None else [row for row in saved if row not in rows]
verdict(
    missed,
    f"a strong read succeeded without {len(missed)} of the {len(saved)} writes saved after the "
    "loss",
)
