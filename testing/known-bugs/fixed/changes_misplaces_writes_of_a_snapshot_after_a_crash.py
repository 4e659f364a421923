"""`changes` is exact around a snapshot that was made after a crash of every process (H4).

The gatherer dies when its last tide has only its copy, and a write is saved after that. The
snapshot then holds two tides beyond its own: the undecided one, and one of the ungathered writes.

CONTROL=1 lets the last tide be stored whole.
"""

import json
import threading

from _faults import CONTROL, save, settle, start_gatherer
from losing import BUSY, is_in_tides, is_tide_copy, kill_all
from proxy import Proxy
from rig import Rig, premise, verdict

stored = threading.Event()


def stop_at_the_marked_tide(request, forward):
    """The first tide with the row `first` gets only its copy. No later one is stored."""
    is_tide = request.method == "PUT" and (is_in_tides(request.key) or is_tide_copy(request.key))
    if not is_tide:
        return forward()
    if b"first" not in request.body:
        return BUSY if stored.is_set() else forward()
    if is_tide_copy(request.key):
        answer = forward()
        stored.set()
        return answer
    return forward() if CONTROL else BUSY


def keys(*command):
    lines = rig.cli(*command, check=True).stdout.splitlines()
    return sorted(json.loads(it)["key"] for it in lines)


rig = Rig("none", limit=200)
rig.init("--history=1h")
compactor = start_gatherer(rig, env=Proxy(rig, stop_at_the_marked_tide).env)
replica = rig.replica("a").ready(60)
settle(replica)
save(replica, "first")
premise(stored.wait(20), "the tide's copy is stored")
save(replica, "second")
kill_all(rig)
rig.execute("snapshot", "create", "--bucket=s3://test/db", "s", check=True)
rig.compactor("new")
rig.replica("b").ready(60)

has = keys("export", "--at=s")
premise(has == ["before", "first", "second"], f"the snapshot has every saved write: {has}")
earlier, later = keys("changes", "--from=tide:1", "--to=s"), keys("changes", "--from=s")
verdict(earlier != has or later, f"the snapshot has {has}; --to lists {earlier}, --from {later}")
