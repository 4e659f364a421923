# A late write brought a row back after an expiry or `delete --prefix`

**How it showed.** A write with a dated key was refused after a plain delete, but started a new row after an expiry or a delete with `unchanged_since`.

**Cause.** The list of deletes left those out, since a concurrent write survives them anyway. But a write that has seen one is not concurrent with it.

**Fix.** The list has every delete. A snapshot of format 4 counts as an incomplete list, and no longer as an empty one.

**Test.** `a_late_write_brings_no_row_back_after_a_checked_delete`, and the random runs of the kind `delayed`, half of which have expiry.

**Cost.** A late write to a row that has just expired gets `row_deleted`, where it started a new row. The list fills sooner.

**Found by** a review of the known limits.
