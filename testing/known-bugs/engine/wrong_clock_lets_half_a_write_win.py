"""One wrong timestamp lets half of an old write beat two later ones (D9, D22).

The first write sets x and y, and is gathered late. The second sets both too. The third has seen the
second and sets x, at a replica whose clock and gateway's `Date` are a minute behind. So y ends
with the second write's value, and x with the first's. CONTROL=1 has only the wrong `Date`."""

import time

from _faults import CONTROL, gateway_with_clock, settle, start_gatherer
from launcher import clock_variables
from losing import BUSY, is_in_log, puts_segment, rows_at, send
from proxy import Proxy
from rig import Rig, op, premise, until, verdict

rig = Rig("none", limit=240)
rig.init()
gatherer, logs = Proxy(rig), set()


def note_log(request, forward):
    if puts_segment(request):
        logs.add(request.key.rpartition("/")[0])
    return forward()


def hide_log(request, forward):
    is_hidden = is_in_log(request.key) and request.key.rpartition("/")[0] in logs
    return BUSY if is_hidden else forward()


def write(node, value, *fields):
    ops = [op("set", "row", field, value=value) for field in fields]
    premise(send(node, *ops, seconds=15) == "saved", f"the {value} write")


start_gatherer(rig, env=gatherer.env)
a = rig.replica("a", env=Proxy(rig, note_log).env).ready(60)
b = rig.replica("b").ready(60)
clock = clock_variables(FAKETIME="+0" if CONTROL else "-60")
wrong = rig.replica("wrong", env=gateway_with_clock(rig, -60).env | clock).ready(60)
settle(a)
time.sleep(5)

gatherer.rule = hide_log
write(a, "first", "x", "y")
time.sleep(2)
write(b, "second", "x", "y")
premise(until(lambda: wrong.get("row")[1].get("row"), 30), "the second write is seen")
write(wrong, "third", "x")
gatherer.rule = lambda _, forward: forward()
values = premise(until(lambda: rows_at(b), 40), "a strong read")["row"]["registers"]
verdict(values != {"x": "third", "y": "second"}, f"the row ends as {values}")
