# A plain write waited for a takeover

**How it showed.** The gatherer was killed, and a replica got a delete with `unchanged_since`. A write without a key to that row then took 3.7 s in place of 0.09.

**Cause.** Rule W9 makes it wait for the delete's verdict, since the delete would otherwise erase it. The promise that such a write never waits for the gatherer is older.

**Fix.** [Such a delete no longer overrules a plain write](../checked-deletes.md), so that need not wait. One with `if_exists` still does.

**Test.** `fixed/plain_write_waits_for_the_gatherer.py`.

**Found by** an independent test of the core.
