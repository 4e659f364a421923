"""A second `repair` withdraws an interrupted one's report of a loss that never happened (O4).

Two segments of a paused replica are lost. `repair` stores `accepted-loss-*`, and then loses its
access to the bucket. The replica returns and stores the segments again. CONTROL=1 lets the replica
return before the repair."""

from _faults import CONTROL, save, segments, settle, start_gatherer, stop_gathering, strong_rows
from losing import lose, repair
from proxy import Answer, Proxy
from rig import Rig, premise, verdict

rig = Rig("none", limit=300)
rig.init("--retire-after=10m")
start_gatherer(rig)
a = rig.replica("a").ready(60)
settle(a)
stop_gathering(rig)
gathered, rows = segments(rig), {"row0", "row1", "row2"}
for row in rows:
    save(a, row)
a.freeze()
lose(rig, *sorted(segments(rig) - gathered)[:2])
rig.fault("all")
announced = []


def deny_after_report(request, forward):
    if announced:
        return Answer(403, {}, b"<Error><Code>AccessDenied</Code></Error>")
    if request.method == "PUT" and "accepted-loss" in request.key:
        announced.append(request.key)
    return forward()


if CONTROL:
    a.thaw()
rig.cli("repair", "--accept-loss", variables=Proxy(rig, deny_after_report).env)
a.thaw()
has_all = rows <= premise(strong_rows(a), "a strong read")
repair(rig)
reports = [rig.s3("GET", key)[1].decode() for key in rig.listing() if "accepted-loss" in key]
print(*reports)
verdict(has_all and reports, f"every write is there: {has_all}; reports of a loss: {len(reports)}")
