"""A watch that resumes in tides which its replica does not have names a row that a late, lower
rank has left as it was. history.md says that it names the keys that have changed, "and no
other".

Cause: the history's lists have the keys that were written to, and not what was written.

CONTROL=1 leaves the late report out."""

import os
import time

from rig import Rig, premise, verdict

from tidemark import Client, RowId

truck, last = RowId("trucks", "T1"), RowId("trucks", "Z")

rig = Rig("none", limit=150)
rig.init("--history=1h", "--snapshot-every=1s")
rig.compactor("c")
db = Client(rig.replica("a").ready(60).url)
db.write([truck.set("stop", "Dover", rank=100)])
before = db.get(truck, pull="strong")
with db.watch("trucks") as watch:
    bookmark = watch.bookmark

if not os.environ.get("CONTROL"):
    db.write([truck.set("stop", "Calais", rank=7)])
premise(db.get(truck, pull="strong").value == before.value, "the row has not changed")
db.write([last.set("stop", "end")])
db.get(last, pull="strong")
time.sleep(4)
# The new replica starts from a snapshot that has all three writes.
newcomer, named = Client(rig.replica("b", "us-east", "--hold=all").ready(60).url), []
with newcomer.watch("trucks", bookmark=bookmark) as watch:
    while last.key not in named:
        named.append(next(watch).key)
verdict(truck.key in named, f"the watch names {named}")
