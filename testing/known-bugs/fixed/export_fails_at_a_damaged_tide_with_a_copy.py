"""While nothing runs, `export` and `changes` read the copy of a tide that is damaged.

CONTROL=1 damages nothing."""

from _faults import CONTROL, settle, start_gatherer, strong_rows
from losing import create, kill_all, slot, tides
from rig import Rig, premise, verdict

rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m", "--history=1h")
start_gatherer(rig)
a = rig.replica("a").ready(60)
settle(a)
for row in "xy":
    premise(create(a, row, key=f"key-{row}", seconds=25) == "saved", "a write")
premise(strong_rows(a), "a strong read")
last = a.get("y")[1]["version"]["tide"]
kill_all(rig)

commands = ["export"], ["export", f"--at=tide:{last}"], ["changes", "--from=tide:1"]
intact = [rig.cli(*command, check=True).stdout for command in commands]
for key in tides(rig):
    if slot(key) in (3, last - 1) and not CONTROL:
        rig.s3("PUT", key, rig.s3("GET", key)[1][:-5])
for command, expected in zip(commands, intact, strict=True):
    done = rig.cli(*command)
    if done.returncode or done.stdout != expected:
        verdict(True, f"{command} exits with {done.returncode}: {done.stdout}{done.stderr}")
verdict(not CONTROL and not rig.cli("verify").returncode, "only `verify` minds the damage")
