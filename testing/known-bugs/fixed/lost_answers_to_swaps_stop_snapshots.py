"""Snapshots go on while each swap of the manifest lands, but is answered with an error (P6).

The compactor never learnt that its mark had landed, and so marked again, without a pause.
CONTROL=1 lets the answers through."""

import os

from losing import BUSY, create
from proxy import Proxy
from rig import Rig, premise, until, verdict

rig = Rig("none", limit=200)
rig.init("--snapshot-every=5s")
via = Proxy(rig)
compactor, replica = rig.compactor("c", env=via.env), rig.replica("a").ready(60)
swaps = []


def loses_answers(request, forward):
    answer = forward()
    if (request.method, request.key, answer.status) != ("PUT", "manifest", 200):
        return answer
    swaps.append(request)
    return answer if os.environ.get("CONTROL") else BUSY


def status():
    return compactor.api("GET", "/v1/status")[1]


premise(until(lambda: status().get("compacting"), 60), "the compactor compacts")
via.rule = loses_answers
premise(create(replica, "k", key="a-tide-saves-this", seconds=10) == "saved", "a write is saved")
tide = status()["tide"] + 1
is_folded = until(lambda: status()["snapshot_tide"] >= tide, 40)
verdict(not is_folded, f"after {len(swaps)} swaps, a snapshot has the write: {bool(is_folded)}")
