"""`revert` corrects a counter exactly, although another field of its row keeps changing.

It tested `unchanged_since`, which any write to the row makes false."""

import threading
import time

from _faults import start_gatherer
from losing import in_background
from rig import Rig, op, premise, verdict

rig = Rig(limit=240)
rig.init("--history=1h")
start_gatherer(rig)
a = rig.replica("a").ready(60)
good = op("incr", "truck", "n", by=3), op("set", "truck", "status", value="good")
premise(a.write(*good)[0] == 200, "the row is saved")
rig.execute("snapshot", "create", "--bucket=s3://test/db", "s", check=True)
bad = [op("incr", "truck", it, by=900) for it in ("n", "new")]
premise(a.write(*bad, op("set", "truck", "status", value="bad"))[0] == 200, "it is spoilt")
is_done = threading.Event()


def move():
    while not is_done.wait(0.05):
        in_background(lambda: a.write(op("set", "truck", "position", value=time.time())))


moving = in_background(move)
time.sleep(2)
reverted = rig.cli("revert", "--at=s", "--table=t", "--url", a.url, "--apply")
is_done.set()
moving()
row = a.get("truck", "pull=strong")[1]["row"]
is_back = row["counters"] == {"n": 3} and row["registers"]["status"] == "good"
verdict(reverted.returncode or not is_back, f"{reverted.stderr}the row is {row}")
