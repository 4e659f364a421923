"""A listener that took only part of a round from each connection got the same rows for ever (W1).

Here it moves between a replica that has the tides, and one that must read them from the bucket.
"""

import time

from rig import Rig, verdict

from tidemark import Client, RowId

rig = Rig("none", limit=300)
rig.init("--history=1h")
rig.compactor("c")
old = Client(rig.replica("old").ready().url)
rows = [RowId("t", f"k{n:04}") for n in range(3000)]
with old.watch("t") as changes:
    start = changes.bookmark
for first in range(3):
    old.write([row.incr("n") for row in rows[first::3]])
    old.tables(pull="strong")
# A replica that starts after the next snapshot lacks those tides.
time.sleep(45)
new = Client(rig.replica("new").ready().url)

seen = []
for clients in [new] * 3, [old, new, old]:
    keys, bookmark = [], start
    for db in clients * 4:
        with db.watch("t", bookmark=bookmark) as changes:
            keys += [next(changes).key for _ in range(250)]
            bookmark = changes.bookmark
    seen.append(len(set(keys)))
verdict(seen != [3000, 3000], f"3,000 events named {seen} rows")
