"""`repair` keeps the last report of a real loss, although its other report is gone (O4).

CONTROL=1 keeps both objects."""

from _faults import CONTROL, save, segments, settle, start_gatherer, stop_gathering
from losing import lose, repair
from rig import Rig, premise, verdict


def reports():
    return sorted(key for key in rig.listing() if "accepted-loss" in key)


rig = Rig("none", limit=240)
rig.init("--retire-after=10m")
start_gatherer(rig)
a = rig.replica("a").ready(60)
settle(a)
stop_gathering(rig)
gathered = segments(rig)
for row in "xyz":
    save(a, row)
a.kill()
lose(rig, *sorted(segments(rig) - gathered)[:2])
rig.fault("all")
premise(repair(rig).returncode == 0 and len(reports()) == 2, "a loss is accepted")
if not CONTROL:
    lose(rig, reports()[0])
repair(rig)
verdict(not reports(), f"{len(reports())} reports of the loss are left")
