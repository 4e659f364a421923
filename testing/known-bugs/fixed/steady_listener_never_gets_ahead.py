"""A listener that steadily takes a few events a second never gets past one burst of changes (W1,
C5). It is given the same first rows again and again, with no error and no reset.

Cause: the replica closes a connection that has taken no byte for 30 s (`is_too_slow` in
http/src/timeout_stream.rs). A socket's buffers hold megabytes, and take more only once much of that
has been read, so a slow reader looks like one that has stopped. The library resumes at its
bookmark, which moved only at the end of a round.

To save time, this reads slowly for only 40 s, and then as fast as it can. STEADY=1 never hurries,
and waits until the watch has begun again twice. CONTROL=1 is fast from the start.
"""

import os
import time

from _faults import CONTROL
from rig import Rig, premise, verdict

from tidemark import Change, Client, RowId

ROWS, SIZE, EVENTS_PER_SECOND = 4000, 5000, 4
STEADY = os.environ.get("STEADY")
rig = Rig("none", limit=1800 if STEADY else 200)
rig.init("--history=1h")
rig.compactor("c")
db = Client(rig.replica("a").ready().url, retry_for=60)
rows = [RowId("t", f"k{n:04}") for n in range(ROWS)]
for first in range(0, ROWS, 500):
    db.write([row.set("v", "x" * SIZE) for row in rows[first : first + 500]])
db.tables(pull="strong")
with db.watch("t") as changes:
    bookmark = changes.bookmark
for first in range(0, ROWS, 1000):
    db.write([row.incr("n") for row in rows[first : first + 1000]])
db.tables(pull="strong")

seen, repeats, hurry_at = set(), [], time.monotonic() + 40
with db.watch("t", bookmark=bookmark) as changes:
    for event in changes:
        premise(isinstance(event, Change), "the watch is not reset")
        if event.key == "k0000" and seen:
            repeats.append(len(seen))
        seen.add(event.key)
        if len(seen) == ROWS or len(repeats) == (2 if STEADY else 1):
            break
        if not CONTROL and (STEADY or time.monotonic() < hurry_at):
            time.sleep(1 / EVENTS_PER_SECOND)
verdict(repeats, f"the watch began again after {repeats} of {ROWS} rows")
