"""With a wrong clock, a strong write brings back a row that was deleted during its pull (B8, D18).

The deleting replica reaches the store through a gateway whose `Date` is a minute behind. So the
delete seems older than the write (replica/src/write/strong.rs). CONTROL=1 has a right `Date`."""

import time

from _faults import CONTROL, gateway_with_clock, settle, start_gatherer, stop_gathering, strong_rows
from losing import create, in_background, send
from rig import Rig, op, premise, verdict

rig = Rig("none", limit=240)
rig.init()
start_gatherer(rig)
deleter = rig.replica("deleter", env=gateway_with_clock(rig, 0 if CONTROL else -60).env).ready(60)
writer = rig.replica("writer").ready(60)
settle(deleter)
premise(strong_rows(writer) == {"before"}, "both replicas have the row")
time.sleep(5)

stop_gathering(rig)
waiting = in_background(lambda: create(writer, "before", seconds=28, query="pull=strong"))
time.sleep(2)
premise(send(deleter, op("delete", "before"), seconds=15) == "saved", "the row is deleted")
rig.fault("all")
outcome, shown = waiting(), strong_rows(writer)
premise(shown is not None, "a strong read")
verdict(shown, f"the strong write was {outcome}; the deleted row is back: {bool(shown)}")
