"""In a quorum, writes without a key do not wait for a long takeover (K6, L2, L6).

The gatherer is killed, and the standby dies just after it has sealed the term. The replica's own
takeover is held back for HOLD seconds from then on. The stores do that, since a loaded proxy would
delay its segments too.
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
is_armed, has_sealed = threading.Event(), threading.Event()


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
    if is_armed.is_set() and puts_seal(request):
        standby.process.kill()
        has_sealed.set()
    return forward()


def hold_takeover(**fault):
    for place in BUCKETS:
        rig.fault_at(place, "a", **fault)


gatherer = rig.start("compactor", "c", "us-east")
premise(until(gatherer.gathers, 60), "the compactor gathers")
standby = rig.start("compactor", "standby", "london", env=through(die_at_seal))
a = rig.start("replica", "a", "sydney").ready(60)
settle(a)
premise(until(gatherer.gathers, 60), "the first compactor still gathers")
# A replica seals only once it has the promise of the votes, which lie among the copies.
hold_takeover(cut="drop", only="writes", folder="copies")
if CONTROL:
    standby.kill()
    has_sealed.set()
is_armed.set()
gatherer.kill()
answers, longest = Counter(), 0


def write_until(is_over):
    global longest
    while not is_over():
        sent = time.time()
        status, answer = a.write(op("incr", "row", "n", by=1))
        answers["saved" if status == 200 else f"{answer['code']}, {answer.get('outcome')}"] += 1
        longest = max(longest, time.time() - sent)
        time.sleep(0.2)


began = time.time()
write_until(lambda: has_sealed.is_set() or time.time() > began + 16)
premise(has_sealed.is_set(), "the standby seals the term")
sealed = time.time()
write_until(lambda: time.time() > sealed + HOLD)
premise(not a.gathers(), "the replica's takeover is held back")
hold_takeover()
write_until(lambda: time.time() > sealed + HOLD + 2)
verdict(longest > 3, f"writes without a key: {dict(answers)}; the longest took {longest:.1f} s")
