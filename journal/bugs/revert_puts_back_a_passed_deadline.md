# A revert had live rows deleted by an old deadline

**How it showed.** It put back an `_expires` that had passed, and reported "deleted 0". The reaper then deleted 20 of 20 rows.

**The cause.** `_expires` was a register like any other. `load` had the same mistake.

**The fix.** A live row keeps its present deadline, and an absent one is named and not created. A deadline within 15 s counts as passed, since clocks may differ by that much. `load` refuses to give such a deadline to a live row, and warns of new rows that have one.

**The test** is `a_revert_names_the_rows_that_it_cannot_put_back_and_puts_back_the_others`, in `crates/tidemark/tests/operator/bulk.rs`.

**The cost.** A revert cannot undo an extension once the earlier deadline has passed.

**Found by** an independent test of the operator's tools.
