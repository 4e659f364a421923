# A late second `load` doubled counters

**How it showed.** A load was killed, and run again after `remember`. It succeeded, and 2,500 of 30,000 counters were doubled.

**The cause.** Receipts were the only record of a load, and they expire.

**The fix.** A counter that exists without a receipt [refuses the load](../bulk-writes.md#a-load-that-may-have-run-before), unless `--keep-counters` or `--add` says what to do.

**The test** is `a_load_adds_to_a_counter_without_a_receipt_only_if_it_is_told_to`, in `crates/tidemark/tests/operator/bulk.rs`.

**The cost.** A file of differences needs `--add`. Each row with a counter is read before the first write.

**Found by** a reading of the manual against its promises.
