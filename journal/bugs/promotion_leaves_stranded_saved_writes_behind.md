# A promotion left the last copy of saved writes in the old home

**How it showed.** `verify` had named writes that a log ended without. After `places promote` it called the database intact, and the old bucket could be deleted. An independent test of the tools found it.

**Cause.** Only the slots of live logs were copied. A move of a quorum left such segments in the leaving bucket too.

**Fix.** `copy_stranded` gives every bucket that takes over the objects behind the ends of retired logs. Both kinds of move call it. To refuse the move instead would block the replacement of a bucket after an outage, when such segments are usual. In a quorum only the new buckets get them, so no paused writer can find its segment in a majority of its own list.

**Test.** `fixed/promotion_leaves_stranded_saved_writes_behind.py`.

**Cost.** One listing of the logs in each old bucket.
