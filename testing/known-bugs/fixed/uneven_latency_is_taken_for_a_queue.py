"""A store that is slow, and neither queues nor throttles, leaves answers fresh (D7, L9).

85% of its reads take 0.3 s longer. CONTROL=1 delays every read."""

import time

from _faults import CONTROL, settle, start_gatherer
from losing import create, in_background
from rig import Rig, premise, until, verdict

rig = Rig("cloud", limit=200)
rig.init()
start_gatherer(rig)
writer, reader = rig.replica("writer").ready(60), rig.replica("reader", "sydney").ready(60)
settle(writer)
in_background(lambda: until(lambda: create(writer, "row") is None, 60, 0.05))
rig.fault("all", only="reads", land_late=1.0 if CONTROL else 0.85, late_ms=300)
time.sleep(10)
marks, end = [], time.time() + 20
while time.time() < end:
    status, answer = reader.get("row")
    marks += [answer["stale"]] if status == 200 else []
    time.sleep(0.05)
share = sum(premise(marks, "reads are answered")) / len(marks)
verdict(share > 0.25, f"{share:.0%} of Sydney's answers are stale")
