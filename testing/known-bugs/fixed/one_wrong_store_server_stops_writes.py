"""A replica keeps taking writes while one of the store's four servers has a clock that is 10 s off
(L2, L6, D18).

SHARE is the fraction of answers with the wrong `Date`, and OFFSET its error in seconds, which
may be negative. CONTROL=1 sends the answers through the same proxy with the right date."""

import os
import random
import time
from collections import Counter
from email.utils import formatdate

from _faults import CONTROL, settle, start_gatherer
from proxy import Proxy
from rig import Rig, op, verdict

SHARE = float(os.environ.get("SHARE", "0.25"))
OFFSET = 0 if CONTROL else float(os.environ.get("OFFSET", "10"))


def with_one_wrong_clock(_, forward):
    answer = forward()
    if random.random() < SHARE:
        answer.headers["date"] = formatdate(time.time() + OFFSET, usegmt=True)
    return answer


rig = Rig("none", limit=180)
rig.init()
start_gatherer(rig)
via = Proxy(rig)
a = rig.replica("a", env=via.env).ready(60)
settle(a)
via.rule = with_one_wrong_clock
time.sleep(3)
answers, end = Counter(), time.time() + 25
while time.time() < end:
    status, answer = a.write(op("incr", "row", "n", by=1))
    answers["saved" if status == 200 else answer["code"]] += 1
    time.sleep(0.05)
suspends = a.log.read_text().count("this machine was suspended")
verdict(
    answers["not_ready"] > answers.total() / 10 and suspends > 2,
    f"writes in 25 s: {dict(answers)}; the replica logged {suspends} suspends",
)
