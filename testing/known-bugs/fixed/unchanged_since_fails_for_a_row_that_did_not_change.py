"""Write, read, and delete with `unchanged_since` of that read. The delete must be saved. The read
showed the write before a tide had it, and the test took that for a later change. CONTROL=1
reads with `pull="strong"`."""

import os

from rig import Rig, premise, verdict

from tidemark import Client, ConditionFailed, RowId

TRIES, PULL = 10, "strong" if os.environ.get("CONTROL") else "recent"

rig = Rig("standard", limit=150)
rig.init()
rig.compactor("c")
db = Client(rig.replica("a").ready(60).url)
db.write([RowId("orders", "first").set("status", "open")])

refused = 0
for number in range(TRIES):
    order = RowId("orders", f"O{number}")
    db.write([order.set("status", "open")])
    read = db.get(order, pull=PULL)
    premise(read.value, "the read shows the write")
    try:
        db.write([order.delete()], only_if=[order.unchanged_since(read.version.tide)])
    except ConditionFailed:
        premise(db.get(order, pull="strong").value == read.value, "the row is as it was read")
        refused += 1
verdict(refused, f"{refused} of {TRIES} deletes were refused, with no write since the read")
