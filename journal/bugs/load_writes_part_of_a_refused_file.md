# `load` wrote part of a file that it then refused

**How it showed.** One `_expires` of 0 stopped a load halfway, and the corrected file doubled 59,000 counters. A token with limits did the same. Empty input was a success.

**The cause.** The first pass checked less than a replica does.

**The fix.** It uses the replica's own check of each operation. A write that can change nothing tries the token on the first and last key of each table. Input without rows is refused.

**The test** is `a_load_that_a_replica_would_refuse_in_part_writes_nothing`, in `crates/tidemark/tests/operator/bulk.rs`.

**The cost.** Two round trips through the bucket before the first write.

**Found by** an independent test of the operator's tools.
