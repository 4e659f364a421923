# An emptied place counted after an upgrade or a move, until a compactor had run

A place without counters counted, since no other had a record of it. If it was emptied while the other holder of a write was down, that write was lost.

**The fix.** A place without a mark never counts. `init`, `upgrade` and every move [store the marks first](../replacing-places.md).

**The tests** are `the_upgrade_gives_no_mark_to…` and `no_late_put_and_no_repeated_start…` in `crates/places/src/quorum/mark_tests.rs`. An independent test found it.
