"""After `repair` of lost tides, a member is back that another replica had removed in them (B2).

The add moved to the last lost tide, which the remove had not seen. CONTROL=1 loses nothing.
"""

from _faults import CONTROL, restart_fleet, settle, start_gatherer, tides_and_copies
from losing import kill_all, lose, repair, rows_at, send
from rig import Rig, op, premise, until, verdict


def tide():
    version = until(lambda: b.get("before", "pull=strong")[1].get("version"), 30)
    return premise(version, "a strong read")["tide"]


def members(node):
    return premise(until(lambda: rows_at(node), 40), "a strong read")["team"]["sets"]["admins"]


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
start_gatherer(rig)
a, b = rig.replica("a").ready(60), rig.replica("b").ready(60)
settle(a)
first = tide() + 1
adds = [op("add", "team", "admins", member=name) for name in ("ann", "bob")]
premise(send(a, *adds, seconds=25) == "saved" and tide(), "the other replica sees the adds")
removed = send(b, op("remove", "team", "admins", member="bob"), seconds=25)
premise(removed == "saved" and members(a) == ["ann"], "the member is removed")
last = tide()
premise(until(lambda: tide() > last + 3, 60), "later tides follow")
kill_all(rig)
if not CONTROL:
    lose(rig, *tides_and_copies(rig, first, last))
premise(repair(rig).returncode == 0, "the repair succeeds")

found = members(restart_fleet(rig)[1])
verdict(found != ["ann"], f"after the repair, the members are {found}")
