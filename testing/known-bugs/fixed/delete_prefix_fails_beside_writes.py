"""`delete --prefix` finishes although a tide has several writes under its prefix (U4).

REVERT=1 runs `revert --delete-new` instead. CONTROL=1 leaves the trigger out."""

import os
import threading

from _faults import CONTROL
from launcher import DATABASE_URL
from rig import Rig, op, premise, verdict

KEYS = [f"old/{n:04}" for n in range(5000)]
rig = Rig("none", limit=120)
rig.init("--history=1h")
rig.compactor("c")
replica = rig.replica("a").ready(60)
premise(replica.write(op("incr", "other", "n", by=1))[0] == 200, "a write is saved")
rig.execute("snapshot", "create", "--bucket", DATABASE_URL, "before", check=True)
for first in range(0, len(KEYS), 1000):
    ops = [op("incr", key, "n", by=1) for key in KEYS[first : first + 1000]]
    premise(replica.write(*ops)[0] == 200, "a write is saved")

busy, stop = ["new/1", "new/2"] if CONTROL else KEYS[:2], threading.Event()


def keep_writing():
    while not stop.wait(0.01):
        replica.write(*(op("incr", key, "n", by=1) for key in busy))


threading.Thread(target=keep_writing, daemon=True).start()
common = f"--url={replica.url}", "--prefix=old/", "--retry-for=30s"
if os.environ.get("REVERT"):
    done = rig.cli("revert", *common, "--at=before", "--table=t", "--delete-new", "--apply")
else:
    done = rig.execute("delete", "t", *common, "--yes")
stop.set()
status, answer = replica.api("GET", "/v1/tables/t/rows?prefix=old/&limit=1000&pull=strong")
premise(status == 200, "the rows are read")
left = len({row["key"] for row in answer["rows"]} - set(busy))
has_bug = "names no tide" in done.stderr
premise(has_bug or done.returncode == 0, f"nothing else fails: {done.stderr}")
verdict(has_bug or left, f"{done.stderr}exit {done.returncode}; at least {left} idle rows are left")
