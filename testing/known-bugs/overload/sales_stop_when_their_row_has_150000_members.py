"""A bounded counter sells next to nothing once its row's set has about 150,000 members. With a
million it works.

Promises: X19 (one row takes 1,000 conditional writes a second that do not conflict), D16 (a row may
have any size), and L15 (an overloaded replica refuses what it cannot serve, and goes on saving).

There is no fault, and all settings are the defaults. The write is the one in conditions.md: test
`free`, take one off, and add the parcel to a set in the same row. At 60 a second, all are saved
while the set has 50,000 members. With 150,000 or 250,000, nearly all end in `timeout`, and none
gets 429. So a row that grows by such sales stops, and hardly reaches the 300,000 at which they work
again. Writes with `if_exists` fail in the same way (IF_EXISTS=1).

Cause: two limits disagree. `fetch` (crates/replica/src/rows/fetch.rs) reads a row whole, to cache
it, if its *encoded* parts fit in a quarter of the row cache: 6.4 MB. `RowCache::insert`
(state/row_cache.rs) then drops it if its *memory* is over half of that cache, and a set takes
several times its encoded size. Between the two, every write decodes the whole row for itself,
outside any budget. They share one thread, so none ends in time. A larger row is judged on the one
part that the test needs.

Control: the same sales from a row of 50,000 members, and from one of a million.
"""

import os

from _stress import CONTROL, Load, import_rows, peak_mib, say, start_gatherer, text
from rig import Rig, op, premise, until, verdict

SIZES = [50_000, 1_000_000] if CONTROL else [150_000]

rig = Rig(limit=200)
rig.init()
fields = (
    {"counters": {"free": 10**7}, "sets": {"parcels": [f"PC-{text(12)}" for _ in range(n)]}}
    for n in SIZES
)
import_rows(
    rig, ({"table": "t", "key": str(n), **it} for n, it in zip(SIZES, fields, strict=False))
)
start_gatherer(rig)
# With spare cores, further threads can hide the bug.
replica = rig.replica("a", "us-east", "--threads=1").ready(60)
premise(
    until(lambda: replica.write(op("incr", "small", "n", by=1))[0] == 200, 20), "a write is saved"
)


def sell(client, row):
    parcel = f"PC-{text(12)}"
    ops = [op("incr", row, "free", by=-1), op("add", row, "parcels", member=parcel)]
    bound = {"table": "t", "key": row, "counter": "free", "at_least": 1}
    test = {"if_exists": True} if os.environ.get("IF_EXISTS") else {"if": [bound]}
    return client.write(ops, key=parcel, **test)


saved = sent = 0
for row in map(str, SIZES):
    answers = Load([replica], lambda client, _, row=row: sell(client, row), seconds=2, gap=1).join()
    premise(answers.get("ok"), "a lone sale is saved")
    answers = Load(
        [replica] * 60, lambda client, _, row=row: sell(client, row), seconds=20, gap=1
    ).join()
    say(f"with {row} members, the sales got {answers}")
    saved, sent = saved + answers.get("ok", 0), sent + sum(answers.values())
verdict(
    saved < sent / 2,
    f"{saved} of {sent} sales were saved, and the replica took {peak_mib(replica)} MiB",
)
