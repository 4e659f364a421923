#!/usr/bin/env python3
"""A client reads a row, and its own watch then shows it the row as it was before. A deleted row is shown again.

The promise: a client session "never sees state go backward". The watch is part of the session, but an event that waits in the
socket is returned as it was sent, however far the session's calls have got since. No fault is needed. A newer event follows.
Cause: `WatchCursor` (_watch.py) and `Watch::next` (crates/client) never compare an event's token with the session's.
Untried fix: have the session note, for each open watch, the token of the last call that touched each of its rows (a scan: all rows).
Read the row again if an event does not cover that token. Comparing with the whole session's token would re-read for ever on a busy table.
CONTROL=1 takes the events before the read."""
from rig import *
from tidemark import Change, Client, RowId

rig = Rig(22900, limit=60); rig.init(); rig.compactor("c")
url, ROUNDS, backward = f"http://127.0.0.1:{rig.replica('a').ready().port}", 5, 0
with Client(url) as db, Client(url) as other, db.watch("t") as changes:
    for row in (RowId("t", f"S{n}") for n in range(ROUNDS)):
        other.write([row.set("status", "booked")]); time.sleep(0.5)
        other.write([row.delete()]); time.sleep(0.5)
        events = (event for event in changes if isinstance(event, Change) and event.key == row.key)
        if os.environ.get("CONTROL"): next(event for event in events if event.row is None)
        premise(db.get(row, pull="strong").value is None, "the read must show the delete")
        if not os.environ.get("CONTROL"): backward += next(events).row is not None
verdict(backward, f"of {ROUNDS} rows that a read had shown as deleted, the same client's watch then showed {backward}")
