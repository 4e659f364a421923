"""A replica must stop after a rollback of 3 s, although the store was throttling (O9).

CONTROL=1 does not throttle."""

import time

from _faults import CONTROL, save, settle, start_gatherer, store_call
from losing import create
from rig import Rig, premise, until, verdict

rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
c = start_gatherer(rig)
a = rig.replica("a").ready(60)
settle(a)
if not CONTROL:
    rig.fault("all", unavailable=0.3, only="reads")
    premise(
        until(lambda: a.metric("tidemark_gap_doublings") + c.metric("tidemark_gap_doublings"), 60),
        "the fleet slows down",
    )
    time.sleep(5)

store_call(rig, "POST", "backup")
end = time.time() + 3
while time.time() < end:
    save(a, "rolled-back")
store_call(rig, "POST", "rollback")


def has_stopped():
    create(a, "after")
    return a.process.poll() is not None


until(has_stopped, 15)
rig.fault("all")
until(has_stopped, 10)
goes_on = create(a, "after", seconds=10) == "saved"
verdict(goes_on, f"after the rollback, the replica saves writes: {goes_on}")
