# A revert took an emptied row for a deleted one

**How it showed.** 20 of 20 rows that had only lost their last member were reported as deleted, and not put back.

**The cause.** Every absent row counted as deleted.

**The fix.** A row counts as deleted if a tide deletes it. Absence is enough only where tides are missing.

**The test** is `a_revert_names_the_rows_that_it_cannot_put_back_and_puts_back_the_others`, in `crates/tidemark/tests/operator/bulk.rs`.

**The cost.** None.

**Found by** an independent test of the operator's tools.
