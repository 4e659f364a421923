# A delayed write of `load` refilled counters that were back at zero

**How it showed.** A load's write was held up. A second run, with `--keep-counters`, loaded the row, and the stock was sold. The first write then arrived, and the counter was 5 again.

**Cause.** The write's condition did not tell a counter at zero from none. Only the write's key could stop it, and a run with `--keep-counters` did not use that key.

**Fix.** The write tests that its rows are unchanged since they were read: [the rule](../bulk-writes.md#an-increment-that-two-runs-may-send).

**Tests.** `fixed/delayed_load_refills_counters_at_zero.py` and `fixed/delayed_load_with_another_token_counts_twice.py`.

**Failed attempt.** A run with `--keep-counters` used up the key first. That did not reach the key of another token or another file, and failed on busy rows.

**Found by** a review of the documented limits, which gave each a script.
