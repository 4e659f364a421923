"""`repair` of lost tides does not double a counter that was deleted and loaded again in them.

CONTROL=1 loses only the tides after the second load.
"""

import time

from _faults import CONTROL, restart_fleet, settle, start_gatherer, strong_rows, tides_and_copies
from losing import kill_all, lose, repair
from rig import Rig, premise, until, verdict


def tide():
    return a.get("before")[1].get("version", {}).get("tide", 0)


def run(*command):
    done = rig.execute(*command, f"--url={a.url}")
    premise(done.returncode == 0, f"{command[0]}: {done.stderr}")
    return premise(until(tide, 30), "a read")


rig = Rig("none", limit=240)
rig.init("--snapshot-every=10m")
start_gatherer(rig)
a = rig.replica("a").ready(60)
(file := rig.folder / "stock.csv").write_text("id,n\nstock,5\n")
load = "load", "--format=csv", "--table=t", "--key=id", "--counter=n", file
settle(a)
loaded = run(*load)
run("delete", "t", "--prefix=stock", "--yes")
loaded_again = run(*load)
premise(a.count("stock", query="pull=strong") == 5, "the counter is 5")
time.sleep(2)
last = premise(until(tide, 30), "a read") + 3
premise(until(lambda: tide() > last + 2, 60), "later tides follow")
kill_all(rig)
lose(rig, *tides_and_copies(rig, (loaded_again if CONTROL else loaded) + 1, last))
premise(repair(rig).returncode == 0, "the repair succeeds")

new = restart_fleet(rig)[1]
premise(strong_rows(new), "a strong read after the repair")
after = new.count("stock")
verdict(after != 5, f"the counter was never above 5, and is {after} after the repair")
