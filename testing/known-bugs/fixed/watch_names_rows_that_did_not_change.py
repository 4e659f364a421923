"""A resumed watch does not name a row that a late, lower rank has left as it was, with or without
rows. It does name the row after a higher rank.

CONTROL=1 leaves the late report out."""

import os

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


def keys_until(end, **options):
    named = []
    with db.watch("trucks", bookmark=bookmark, **options) as watch:
        while end.key not in named:
            named.append(next(watch).key)
    return named


named = keys_until(last) + keys_until(last, rows=False)
after = RowId("trucks", "ZZ")
db.write([truck.set("stop", "Paris", rank=101), after.set("stop", "end")])
db.get(truck, pull="strong")
later = keys_until(after), keys_until(after, rows=False)
verdict(
    truck.key in named or any(truck.key not in it for it in later),
    f"the watches name {named}, and after a higher rank {later}",
)
