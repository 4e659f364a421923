# A plain write can wait for a takeover (open)

**How it showed.** The gatherer was killed, and a replica got a delete with `unchanged_since`. A write without a key to that row then took 3.7 s in place of 0.09.

**Cause.** Rule W9 makes it wait for the delete's verdict, since the delete would otherwise erase it. The promise that such a write never waits for the gatherer is older.

No fix was tried. Without the wait a saved write is lost, which is worse.

**Test.** `deadlines/plain_write_waits_for_the_gatherer.py` is expected to fail.

**Found by** an independent test of the core.
