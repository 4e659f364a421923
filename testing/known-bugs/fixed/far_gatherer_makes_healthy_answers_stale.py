"""With the gatherer in Sydney and about one write a second, a healthy fleet marks many `recent`
answers `stale`. No fault is needed.

An age needs the 404 of a tide's copy, and a far gatherer stores the copy a long round trip before
its slot.
See journal/bugs/far_gatherer_makes_healthy_answers_stale.md.
CONTROL=1 puts the compactor in us-east."""

import os
import random
import time

from losing import (
    alarms,
    create,
    in_background,
)
from rig import Rig, premise, until, verdict

rig = Rig(limit=80)
rig.init()
c = rig.compactor("c", "us-east" if os.environ.get("CONTROL") else "sydney")
premise(until(lambda: c.api("GET", "/v1/status")[1].get("gathering"), 15), "the compactor gathers")
a, far = rig.replica("a"), rig.replica("far", "sydney")
a.ready()
far.ready()
time.sleep(4)
end, answers = time.time() + 35, []


def write():
    while time.time() < end:
        in_background(lambda: create(a, "x"))
        time.sleep(random.uniform(0.6, 2))


writing = in_background(write)
while time.time() < end:
    status, answer = far.get("x")
    premise(status == 200, "a read")
    answers.append(answer)
    time.sleep(0.03)
writing()
premise(
    c.api("GET", "/v1/status")[1].get("gathering") and not alarms(c, a, far), "nothing has failed"
)
stale = sum(it["stale"] for it in answers)
verdict(
    stale > len(answers) / 25,
    f"{stale} of {len(answers)} answers in Sydney are stale; the highest age is "
    f"{max(it['age_ms'] for it in answers)} ms",
)
