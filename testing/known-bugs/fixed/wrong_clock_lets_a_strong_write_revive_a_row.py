"""A strong write brings back no row that a replica with a wrong time deleted during its pull (B8).

The deleting replica's clock is a minute behind, and so is the `Date` of its gateway to the store.
So the delete seems older than the write. CONTROL=1 has right clocks."""

import time

from _faults import CONTROL, gateway_with_clock, settle, start_gatherer, stop_gathering, strong_rows
from launcher import clock_variables
from losing import create, in_background, send
from rig import Rig, op, premise, verdict

rig = Rig("none", limit=240)
rig.init()
start_gatherer(rig)
offset = 0 if CONTROL else -60
clocks = gateway_with_clock(rig, offset).env | clock_variables(FAKETIME=f"{offset:+}")
deleter = rig.replica("deleter", env=clocks).ready(60)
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
