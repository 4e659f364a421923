"""Plain writes to one field of a row starved conditional writes that test another (P8).

The gatherer guarded whole rows (gatherer/src/proposals.rs). CONTROL=1 sends the plain writes to
another row."""

import time
from collections import Counter

from _faults import CONTROL, settle, start_gatherer
from losing import create, in_background
from rig import Rig, op, verdict

rig = Rig(limit=240)
rig.init()
start_gatherer(rig)
a, b = rig.replica("a").ready(60), rig.replica("b").ready(60)
settle(a)
answers = Counter()


def write():
    while answers.total() < 4:
        in_background(lambda: create(b, "other" if CONTROL else "before"))
        time.sleep(0.05)


writing = in_background(write)
time.sleep(2)
test = {"table": "t", "key": "before", "register": "closed", "exists": False}
for n in range(4):
    body = {"if": [test], "ops": [op("set", "before", "driver", value=n)]}
    answers[a.api("POST", "/v1/write", body)[1].get("code", "saved")] += 1
writing()
verdict(answers["contended"], f"conditional writes whose test is always true: {dict(answers)}")
