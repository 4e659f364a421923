# A late strong write brought a deleted row back

**How it showed.** A write with a dated key and `pull=strong` arrived 4 s late, just before the delete of its row reached that replica. It was saved.

**Cause.** The check of delayed writes ran once, at the arrival, and skipped deletes that the write had not seen. The pull then brought the delete into the write's past.

**Fix.** The check runs in the step that stamps the write, on the past that it is stamped with. See [the design](../one-check-of-a-write.md).

**Test.** `a_late_strong_write_is_refused_for_a_delete_that_only_its_pull_brings`, and the random runs of the kind `delayed`. The planted bug is `delay_ignores_pull`.

**Cost.** None for a write that is stamped within 2 s of its key's time.

**Found by** an independent test of what the core does with rows.
