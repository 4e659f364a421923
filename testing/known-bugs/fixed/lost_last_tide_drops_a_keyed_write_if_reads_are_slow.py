"""A saved keyed write survives the loss of a dead gatherer's last tide, its copy and its cut,
although the next gatherer reads the earlier tides slowly (B2, K1). CONTROL=1 keeps the copy.
"""

import time

from _faults import (
    CONTROL,
    cuts,
    settle,
    start_gatherer,
    stop_gathering,
    strong_rows,
    tides_and_copies,
)
from losing import alarms, in_background, is_in_tides, kill_all, lose
from proxy import Proxy
from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
start_gatherer(rig, "--tide-gap=1s")
a = rig.replica("a").ready(60)
settle(a)
body, key = {"ops": [op("incr", "order", "n", by=1)]}, {"Idempotency-Key": "order-17"}
stop_gathering(rig)
writing = in_background(lambda: a.api("POST", "/v1/write?timeout_ms=25000", body, 30, key))
time.sleep(3)
rig.fault("all")
status, answer = writing()
kill_all(rig)
premise(status == 200 and answer["saved"]["log"] == 0, "a tide saves the write")
lost = tides_and_copies(rig, answer["saved"]["seq"]) + cuts(rig)
lose(rig, *(filter(is_in_tides, lost) if CONTROL else lost))


def slow_reads(request, forward):
    if request.method == "GET" and "tides/" in request.key:
        time.sleep(0.5)
    return forward()


slow = rig.compactor("slow", env=Proxy(rig, slow_reads).env)
premise(until(slow.gathers, 90), "the compactor gathers")
fleet = slow, rig.replica("new").ready(60)
shown = strong_rows(fleet[1])
is_gone = shown is not None and "order" not in shown
verdict(is_gone, f"a strong read lacks the saved write: {is_gone}; alarms: {alarms(*fleet)}")
