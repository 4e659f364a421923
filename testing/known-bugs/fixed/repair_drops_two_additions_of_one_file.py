"""`repair` of lost tides keeps both runs of `load --add`, if they added one file twice (B2).

CASE=plain: the second run has no `--add`, and only renews the receipt. CONTROL=1 has no second run.
"""

import os
import time

from _faults import CONTROL, restart_fleet, settle, start_gatherer, strong_rows, tides_and_copies
from losing import kill_all, lose, repair
from rig import Rig, premise, until, verdict


def tide():
    return a.get("before")[1].get("version", {}).get("tide", 0)


def load(*flags):
    csv = "--format=csv", "--table=t", "--key=id", "--counter=n"
    done = rig.execute("load", *csv, f"--url={a.url}", file, *flags)
    premise(done.returncode == 0, f"a load: {done.stderr}")


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
start_gatherer(rig)
a = rig.replica("a").ready(60)
(file := rig.folder / "delivery.csv").write_text("id,n\nstock,5\n")
settle(a)
first, now = premise(until(tide, 30), "a read") + 1, int(time.time())
load(f"--add={now - 1}")
time.sleep(3)
if not CONTROL:
    load(*([] if os.environ.get("CASE") == "plain" else [f"--add={now}"]))
before = a.count("stock", query="pull=strong")
premise(before in (5, 10), "a strong read")
time.sleep(2)
last = premise(until(tide, 30), "a read") + 3
premise(until(lambda: tide() > last + 2, 60), "later tides follow")
kill_all(rig)
lose(rig, *tides_and_copies(rig, first, last))
premise(repair(rig).returncode == 0, "the repair succeeds")

new = restart_fleet(rig)[1]
premise(strong_rows(new), "a strong read after the repair")
after = new.count("stock")
verdict(after != before, f"the counter was {before}, and is {after} after the repair")
