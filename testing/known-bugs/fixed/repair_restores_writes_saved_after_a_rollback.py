"""A replica whose reads all fail reports writes as saved just after a rollback, as one of a large
fleet can. It must then stop and name them, `verify` must complain, and `repair` must restore them
(O9)."""

import time

from _faults import restart_fleet, save, settle, start_gatherer, store_call, strong_rows
from losing import create, kill_all, repair, verify_complains
from rig import Rig, premise, until, verdict

rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
start_gatherer(rig)
a = rig.replica("a").ready(60)
settle(a)
store_call(rig, "POST", "backup")
end = time.time() + 2
while time.time() < end:
    save(a, "rolled-back")
rig.fault("a", cut="reset", only="reads")
store_call(rig, "POST", "rollback")
saved = {f"after{n}" for n in range(5) if create(a, f"after{n}") == "saved"}
premise(saved, "a write is reported as saved")
rig.fault("a")

has_stopped = until(lambda: a.process.poll() is not None, 15)
unnamed = {row for row in saved if row not in a.log.read_text()}
kill_all(rig)
is_reported = verify_complains(rig)
repair(rig)
missing = saved - premise(strong_rows(restart_fleet(rig)[1].ready(60)), "a strong read")
verdict(
    not has_stopped or unnamed or not is_reported or missing,
    f"stopped: {has_stopped}; not in its log: {unnamed}; verify complains: {is_reported}; "
    f"missing after the repair: {len(missing)} of {len(saved)}",
)
