# Writes were reported as saved after a rollback

**Found by** a review of the documented limits, which gave each a script.

**How it showed.** For seconds after a rollback a replica answered "saved", and new processes never showed those writes.

**Cause.** A save was only a PUT, and the reader looked for a rollback every 3 s.

**Fix.** That check also runs beside each PUT of writes, and their answers wait for it. To delay only the PUT's acknowledgement did nothing, since a tide of the old gatherer also completes the write.

**Tests.** `fixed/writes_are_saved_after_a_rollback.py` and `no_write_that_is_sent_after_a_rollback_is_reported_as_saved`.

**Cost.** A HEAD for each segment with writes in a small fleet. If it is slow, a write takes up to two round trips and 250 ms.
At first it did so even if no read of a tide had been answered for seconds, which failed `a_timer_that_jumps…`. After a second of that, writes no longer wait.

**Left.** Writes do not wait for probes that fail or are slower, or they would stop whenever reads do, and a large fleet's do not wait at all. [`repair` restores them](../one-rollback-check.md#what-is-left).
If only the reads of tides fail, their copies show the rollback: `fixed/writes_are_saved_after_a_rollback_while_reads_fail.py`.
