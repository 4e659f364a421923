# `changes` refused a snapshot that was made while nobody gathered

**How it showed.** `changes --from NAME` failed for a snapshot of a stopped database.

**Cause.** Such a snapshot has saved writes that later tides join with others. To list those tides would have counted its increments twice.

**Fix** (`admin/src/history/ahead.rs`). The snapshot keeps those writes in a tide of its own. For their rows, `changes` sums up the later tides until they have all of the snapshot's segments, and takes the snapshot's part off.
With `--to`, that extra tide is listed last. If the sum has a delete and differs from the snapshot's part, it is listed whole, which leads to the right row.

**Tests.** `fixed/changes_refuses_a_snapshot_of_a_stopped_database.py`, `changes_counts_each_write_once_around_a_snapshot_that_has_writes_of_later_tides` and `a_part_of_some_changes_is_taken_off_them`.

**Cost.** Those rows are held in memory. Another write to one of them may be listed a few tides late. A `--to` among those few tides is refused.

**Found by** a review of the documented limits, which gave each a script.
