"""After a tide and its copy are lost, a replica that lacks it reports too low an `age_ms` (D7).

The age rests on the 404s of those two objects (log/src/tide_reader/). CONTROL=1 keeps the copy."""

import time

from _faults import CONTROL, settle, start_gatherer
from losing import STORED, is_in_tides, is_tide_copy, slot
from proxy import Proxy
from rig import Rig, premise, until, verdict

rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
via = Proxy(rig)
start_gatherer(rig, env=via.env)
a = rig.replica("a").ready(60)
settle(a)
lost, stored_at = [], []


def lose_next_tide(request, forward):
    is_copy = is_tide_copy(request.key)
    if request.method != "PUT" or not (is_copy or is_in_tides(request.key)):
        return forward()
    if is_copy and not lost:
        # The slot of this one may have been stored already.
        lost.append(slot(request.key) + 1)
    if [slot(request.key)] != lost or (is_copy and CONTROL):
        return forward()
    if not is_copy:
        stored_at.append(time.time())
    return STORED


via.rule = lose_next_tide
premise(until(lambda: stored_at, 30, 0.01), "a tide is lost")
too_low = 0
while (behind := (time.time() - stored_at[0]) * 1000) < 4000:
    status, answer = a.get("before", "pull=none")
    if status == 200 and answer["version"]["tide"] < lost[0]:
        too_low = max(too_low, behind - answer["age_ms"])
    time.sleep(0.02)
verdict(too_low > 300, f"age_ms was too low by up to {too_low:.0f} ms")
