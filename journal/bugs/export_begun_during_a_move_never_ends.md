# An export that began during a move never ends beside a slow bucket

**Found by** an independent test of [the fix for slow buckets](commands_never_end_beside_a_slightly_slow_bucket.md). It is open, and no fix was tried.

**How it shows.** With one bucket 0.5 or 1.5 s late, six of seven commands that read during a replacement were still running after 100 s.

**Cause.** A reading of the tides ends at the last one listed. `Listing::list` in `admin/src/store/end.rs` gives no such end across a move, so the reading follows the gatherer.

**Test.** `testing/known-bugs/tools/export_begun_during_a_move_never_ends_beside_a_slow_bucket.py` is expected to fail.
