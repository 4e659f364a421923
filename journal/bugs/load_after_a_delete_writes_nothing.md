# `load` said "Loaded" and wrote nothing

**How it showed.** After a load and a `delete --prefix`, the same load left the table empty. Nor did a good file undo a bad one.

**The cause.** A receipt was taken as proof that the rows still have the write.

**The fix.** A write without increments is always made. One that has a receipt is compared with the live rows, and what they lack is written.

**The test** is `a_second_load_writes_what_the_rows_lack`, in `crates/tidemark/tests/operator/bulk.rs`.

**The cost.** A second run reads the rows, and overwrites registers that have changed since the first.

**Found by** an independent test of the operator's tools.
