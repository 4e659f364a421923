# An empty segment of `repair` lifted the tidemark past a later write

**Found by** the random runs `loss` 430456429 and 430459523.

**How it showed.** After `repair` had put an empty segment in place of a lost one, a tide included a write that had not seen the tidemark. Compaction may have dropped what such a write must be compared with.

**Cause.** The empty segment kept its log's floor, but raised `oldest_seen` to that floor. A write that had waited at its replica, in the next segment, had seen less.

**Fix.** The empty segment repeats the log's `oldest_seen`.

**Test.** `an_empty_segment_does_not_lift_the_tidemark_past_a_write_that_has_waited` in `crates/admin/tests/admin/lost.rs`.
