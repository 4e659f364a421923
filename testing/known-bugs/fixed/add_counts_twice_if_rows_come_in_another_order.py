"""`load --add SECOND` counts the same rows once, in whatever order each run gets them.

CONTROL=1 keeps the order.
"""

import time

from _files import CONTROL, CSV, exported
from launcher import DATABASE_URL
from rig import Rig, verdict

rig = Rig("none", limit=120)
rig.init()
rig.compactor("c")
replica = rig.replica("r").ready(60)
flags = "--url", replica.url, *CSV, "--key=id", "--counter=n", f"--add={int(time.time())}"
rows = [f"S{number},5" for number in range(100)]
for order in (rows, rows if CONTROL else rows[:-2] + rows[:-3:-1]):
    rig.execute("load", *flags, "-", stdin="\n".join(["id,n", *order]), check=True)
doubled = sum(it["n"] != 5 for it in exported(rig, DATABASE_URL).values())
verdict(doubled, f"{doubled} of 100 counters have counted twice")
