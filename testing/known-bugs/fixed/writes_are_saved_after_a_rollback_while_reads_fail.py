"""A replica that cannot read the tides must not answer "saved" to writes just after a rollback,
since their copies show it too (B2, O9). CONTROL=1 rolls nothing back."""

import time

from _faults import CONTROL, restart_fleet, save, settle, start_gatherer, store_call
from losing import create, kill_all, rows_at
from rig import Rig, premise, until, verdict

rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
start_gatherer(rig)
a = rig.replica("a").ready(60)
settle(a)
store_call(rig, "POST", "backup")
end = time.time() + 4
while time.time() < end:
    save(a, "rolled-back")
rig.fault("all", cut="reset", only="reads", folder="tides")
if not CONTROL:
    store_call(rig, "POST", "rollback")
saved = {f"after{n}" for n in range(5) if create(a, f"after{n}") == "saved"}

kill_all(rig)
rig.fault("all")
new = restart_fleet(rig)[1]
premise(until(lambda: rows_at(new, "pull=none"), 60), "a new replica answers")
until(lambda: saved <= set(rows_at(new, "pull=none") or ()), 15)
missing = saved - set(premise(until(lambda: rows_at(new, "pull=none"), 30), "a read"))
verdict(
    missing, f"of {len(saved)} writes saved after the rollback, a new replica lacks {len(missing)}"
)
