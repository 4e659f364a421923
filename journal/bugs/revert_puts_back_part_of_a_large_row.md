# A revert put back part of a large row

**How it showed.** 66,700 of 70,000 members came back, and no later run could finish.

**The cause.** Only the live row was measured, and it was read whole again after each write.

**The fix.** A row that would pass 64 MiB on the way is named and left alone. Each write of a wide row is tied to the one before, with no read between.

**The test** is `a_row_that_would_be_too_large_to_read_is_left_whole`, in `crates/bulk/src/revert/difference.rs`.

**The cost.** None.

**Found by** an independent test of the operator's tools.
