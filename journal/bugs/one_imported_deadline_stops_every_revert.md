# One imported deadline stopped every revert

**How it showed.** A row had `_expires` in milliseconds. Each run failed there, and nearly all of 3,000 rows stayed deleted.

**The cause.** `import` takes a value that no write may have, and the first refusal ended the command.

**The fix.** Each row's changes are checked by the replica's rules first. A row that fails is named, the others go on, and the command then fails.

**The test** is `a_revert_names_the_rows_that_it_cannot_put_back_and_puts_back_the_others`, in `crates/tidemark/tests/operator/bulk.rs`.

**The cost.** None.

**Found by** an independent test of the operator's tools.
