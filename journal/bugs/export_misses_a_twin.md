# An export lacked a segment that only a twin had

**How it showed.** One bucket lost a dead replica's last segment, and its other holder was down. `export` succeeded without that write.

**The cause.** `export` took the slots from the listing of `logs/` alone. Twins lie among the copies.

**The fix.** It counts a listed twin as its slot, and stores the segment in a second place from there. A move copies a seal that only a twin has, too.

**The test.** `testing/known-bugs/fixed/export_misses_a_segment_that_only_a_twin_has.py`. The change to moves has no test of its own.

**The same in `verify`.** It did not name such a segment. It now reads the slot of each twin that the snapshot does not cover. Covered twins are left out, since they are swept after their slots, and would only cost reads. The test is `verify_names_a_last_segment_of_which_only_twins_are_left`.

**Cost.** A move lists the copies of each old place once more.

**Found by** an independent test of the tools.
