"""`changes --from NAME` leaves out the write that uncovers a hidden rank (H4).

A late update with rank 5 is hidden by rank 9. Nobody gathers, so a snapshot has it ahead of the
tides. After the snapshot, and before gathering goes on, another replica sends a plain `set`. That
replaces only rank 9, so rank 5 shows. The command prints no line for the row, and exits with 0.

`Ahead::take_rest` takes what the snapshot's writes asked for off what all writes asked for. Both
winners are the update with rank 5, so nothing is left, and the rows are never compared.

LOWER=1 has the first replica lower the rank to that update instead.
CONTROL=1 leaves out the late update.
"""

import json
import os
import time

from _faults import CONTROL, settle, start_gatherer
from launcher import DATABASE_URL
from rig import Rig, op, premise, until, verdict


def write(node, *ops):
    premise(node.write(*ops)[0] == 200, "the write is saved")


def lines(*command):
    printed = rig.cli(*command, "--prefix=T1", "--table=t", check=True).stdout.splitlines()
    return [json.loads(it) for it in printed]


def exported(*flags):
    (row,) = lines("export", *flags)
    return row["registers"]["status"]


rig = Rig("none", limit=200)
rig.init("--history=1h")
start_gatherer(rig)
a, b = rig.replica("a").ready(60), rig.replica("b").ready(60)
settle(a)
write(a, op("set", "T1", "status", value="delivered", rank=9))
premise(until(lambda: b.get("T1")[1].get("row"), 30), "the other replica has the row")

cut_off = ["a", "b", "c"]
for name in cut_off:
    rig.fault(name, cut="reset", only="reads", folder="logs")
time.sleep(1)
late = op("set", "T1", "status", value="held", rank=5)
if not CONTROL:
    write(a, late)
rig.execute("snapshot", "create", "--bucket", DATABASE_URL, "s", check=True)
if os.environ.get("LOWER"):
    write(a, op("unset", "T1", "status"), late)
else:
    write(b, op("set", "T1", "status", value="open"))
for name in cut_off:
    rig.fault(name)

printed = lines("changes", "--from=s")
then, now = exported("--at=s"), exported()
premise(then == "delivered" != now, f"the row has changed: {then}, {now}")
replayed = [then, *(it["set"]["status"] for it in printed)][-1]
verdict(replayed != now, f"the snapshot has {then!r}, the row {now!r}, and the changes: {printed}")
