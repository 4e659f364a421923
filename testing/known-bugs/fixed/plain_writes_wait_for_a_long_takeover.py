"""In a quorum, writes without a key do not wait for a long takeover (K6, L2, L6).

The gatherer is killed, and the standby dies just after it has sealed the term. The replica's own
takeover is held back for HOLD seconds.
CONTROL=1 kills the standby before its seal, and has the same wait for a gatherer."""

import os
import threading
import time
from collections import Counter

from _faults import CONTROL, settle
from _quorum import BUCKETS, Quorum
from losing import is_seal
from proxy import Proxy
from rig import op, premise, until, verdict

HOLD = float(os.environ.get("HOLD", "14"))
rig = Quorum(limit=240)
has_sealed, held_until = threading.Event(), 0


def through(rule):
    """The variables that send every request of a process through `rule`."""
    env = {}
    for region in BUCKETS:
        via = Proxy(rig, rule)
        via.store_port = rig.stores[region].port
        prefix = "" if region == "us-east" else f"TIDEMARK_PLACE_{region.upper()}_"
        env[f"{prefix}AWS_ENDPOINT_URL"] = via.env["AWS_ENDPOINT_URL"]
    return env


def puts_seal(request):
    return request.method == "PUT" and "tide" in request.path and is_seal(len(request.body))


def die_at_seal(request, forward):
    if held_until and puts_seal(request):
        standby.process.kill()
        has_sealed.set()
    return forward()


def slow_takeover(request, forward):
    if "vote" in request.path or puts_seal(request):
        time.sleep(max(0, held_until - time.time()))
    return forward()


gatherer = rig.start("compactor", "c", "us-east")
premise(until(gatherer.gathers, 60), "the compactor gathers")
standby = rig.start("compactor", "standby", "london", env=through(die_at_seal))
a = rig.start("replica", "a", "sydney", env=through(slow_takeover)).ready(60)
settle(a)
premise(until(gatherer.gathers, 60), "the first compactor still gathers")
if CONTROL:
    standby.kill()
began = time.time()
held_until = began + HOLD
gatherer.kill()
answers, longest = Counter(), 0
while (sent := time.time()) < began + 16:
    status, answer = a.write(op("incr", "row", "n", by=1))
    answers["saved" if status == 200 else f"{answer['code']}, {answer.get('outcome')}"] += 1
    longest = max(longest, time.time() - sent)
    time.sleep(0.2)
premise(CONTROL or has_sealed.is_set(), "the standby seals the term")
verdict(longest > 3, f"writes without a key: {dict(answers)}; the longest took {longest:.1f} s")
