"""The store loses a dead gatherer's last tide while it throttles a replica that had not read it. That replica calls its answers fresh too long. Breaks D7.

Cause: a throttled replica does not look for the next tide's copy, because waiting must cost less than working (replica/src/pull/unfilled_slot.rs).
Fix to try: let every third probe of a throttled reader ask for the copy in place of the slot. CONTROL=1 loses nothing."""
from losing import *
from proxy import Answer
import itertools
rig = Rig(19000, limit=100); rig.init()
to_c, to_b = Proxy(rig), Proxy(rig)
c = rig.compactor("c", env=to_c.env); a = rig.replica("a").ready(); b = rig.replica("b", env=to_b.env).ready()
def tide_at(node): return premise(until(lambda: node.get("row", "pull=none")[1].get("version"), 10, 0.02), "a read")["tide"]
last, is_lost = tide_at(a) + 10, threading.Event()
def is_slot(request, test): return (is_in_tides(request.key) or is_tide_copy(request.key)) and test(slot(request.key))
def stop_after_last(request, forward):
    return None if request.method == "PUT" and is_slot(request, lambda it: it > last) else forward()
reads = itertools.count()
def throttle(request, forward):
    is_rejected = request.method in ("GET", "HEAD") and next(reads) % 4 == 0
    return Answer(503, body=b"<Error><Code>SlowDown</Code></Error>") if is_rejected else forward()
def hide_last(request, forward):
    if request.method != "PUT" and is_in_tides(request.key) and slot(request.key) == last and not is_lost.is_set(): request.path += "-absent"
    return throttle(request, forward)
to_c.rule = stop_after_last
to_b.rule = throttle if os.environ.get("CONTROL") else hide_last
premise(until(lambda: tide_at(a) >= last, 30, 0.02), "a replica shows the last tide"); shown = time.time(); c.kill()
if not os.environ.get("CONTROL"): lose(rig, *[key for key in tides(rig) if slot(key) == last])
is_lost.set(); worst = 0
while (asked := time.time()) < shown + 8:
    status, answer = b.get("row", "pull=none")
    if status == 200 and not answer["stale"] and answer["version"]["tide"] < last: worst = asked - shown
    time.sleep(0.02)
verdict(worst > 1, f"an answer with stale: false lacked a tide that another replica had shown {worst:.2f} s earlier")
