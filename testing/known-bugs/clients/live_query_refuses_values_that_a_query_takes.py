"""I21, D17, I3: a live query fails with `too_large` for values that are within the limits, and that
the same query takes.

`equals` is one text of 11,000 Cyrillic letters, 22 kB of the 64 kB that a register may have.
`query` finds the row.

Cause: a live query's watch has `equals`, `from` and `to` percent-encoded in its URL, which triples
them, and a request's head may have only 64 KiB (`watch_query` in `_calls.py`, and the same in
TypeScript and Rust).

CONTROL=1 uses 1,000 letters.
"""

from _programs import CONTROL, await_indexes, database, indexed
from rig import premise, verdict

from tidemark import Client, ReadFailed, RowId

rig = database()
db = Client(await_indexes(rig.replica("a", "us-east", *indexed("t.i=v")).ready(60)).url)
value = "\u0436" * (1000 if CONTROL else 11_000)
db.write([RowId("t", "k").set("v", value)])
premise([row.key for row in db.query("t", "i", [value])] == ["k"], "the query finds the row")
try:
    with db.live_query("t", "i", [value]) as live:
        verdict(list(live.rows) != ["k"], f"the live query has {list(live.rows)}")
except ReadFailed as error:
    verdict(True, f"the live query failed: {error}")
