# An export lacked a segment that only a twin had

**How it showed.** One bucket lost a dead replica's last segment, and its other holder was down. `export` succeeded without that write.

**The cause.** `export` took the slots from the listing of `logs/` alone. Twins lie among the copies.

**The fix.** It counts a listed twin as its slot, and stores the segment in a second place from there. A move copies a seal that only a twin has, too.

**The test.** `testing/known-bugs/fixed/export_misses_a_segment_that_only_a_twin_has.py`. The change to moves has no test of its own.

**Left.** `verify` still lists only the slots, so it does not name such a segment. With the twins it read more, and its scenario beside a slow place has no time to spare.

**Cost.** A move lists the copies of each old place once more.

**Found by** an independent test of the tools.
