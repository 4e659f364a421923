"""`load --add` leaves out what a plain `load` has just written, if the file was once added (O19).

A file is added, its rows are deleted, and it is loaded anew. CONTROL=1 makes the first run plain.
"""

import time

from _faults import CONTROL, start_gatherer
from rig import Rig, premise, verdict


def run(*command):
    done = rig.execute(*command, f"--url={a.url}")
    premise(done.returncode == 0, f"{command[0]}: {done.stderr}")


rig = Rig("none", limit=120)
rig.init()
start_gatherer(rig)
a, now = rig.replica("a").ready(60), int(time.time())
(file := rig.folder / "stock.csv").write_text("id,n\nstock,5\n")
load = "load", "--format=csv", "--table=t", "--key=id", "--counter=n", file
run(*load, *([] if CONTROL else [f"--add={now - 1}"]))
run("delete", "t", "--prefix=stock", "--yes")
run(*load)
run(*load, f"--add={now}")
count = a.count("stock")
verdict(count != 5, f"the counter is {count}, and should be 5")
