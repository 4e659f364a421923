"""A replica that cannot read the tides must not answer "saved" to writes just after a rollback,
since their copies show it too (B2, O9). CONTROL=1 rolls nothing back."""

import time

from _faults import CONTROL, restart_fleet, save, settle, start_gatherer, store_call
from losing import create, kill_all, rows_at
from rig import Rig, premise, until, verdict


def shown():
    return rows_at(new, "pull=none") or ()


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
# New processes may notice the rollback and wait for `repair`. Then every saved write is missing.
premise(until(lambda: shown() or "tidemark repair" in new.log.read_text(), 60), "it starts")
until(lambda: saved <= set(shown()), 15)
missing = saved - set(shown())
verdict(
    missing, f"of {len(saved)} writes saved after the rollback, a new replica lacks {len(missing)}"
)
