# `delete --prefix` deleted rows that were saved after it began

**How it showed.** 20 of 20 new rows were deleted. `revert --delete-new` had the same mistake.

**The cause.** Each page of the scan is at a newer version, and all its rows were deleted.

**The fix.** A watch from the first tide on names the rows that have been written to since, and each delete has [a condition on the tides since its read](../bulk-writes.md). The watch reports quiet tides with no event, so its bookmark is read every 100 ms.

**The test** is `a_delete_of_a_prefix_leaves_what_was_written_after_it_began` with `a_revert_deletes_no_row_that_was_written_after_it_began`, in `crates/tidemark/tests/operator/bulk.rs`.

**The cost.** A write deletes 16 rows in place of 1,000, and leaves a receipt. An old row that is written to meanwhile stays, and is named.

**Found by** an independent test of the operator's tools.
