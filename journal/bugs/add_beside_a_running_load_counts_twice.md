# `load --add` repeated the write of a running load, or of another token

**How it showed.** A plain load and one with `--add` overlapped. Both succeeded, and the counter was doubled. With another token, `--add` also refilled a counter that was back at zero.

**Cause.** The two runs had different keys, so `--add` tried to use up the other's. That run then went on under its next key. And a token with other limits did not see that a key was used.

**Fix.** [One receipt for each write of a file](../bulk-writes.md#an-increment-that-two-runs-may-send), which only a saved write leaves.

**Tests.** `fixed/add_beside_a_running_load_counts_twice.py`, `fixed/add_with_another_token_refills_counters_at_zero.py`, and `a_load_and_an_addition_at_once_count_once`.

**Cost.** `load` of counters needs an upgraded replica, and `--add` needs `tidemark upgrade`. A second run waits for a tide to renew each receipt.

**Found by** an independent test of the tools.

An independent test of this fix found two bugs:

- `repair` took two additions of one file for rivals, and dropped both. A log now [records their acceptance](repair_drops_competing_conditional_writes.md) (`fixed/repair_drops_two_additions_of_one_file.py`).
- A plain load that wrote deleted rows again left an earlier addition's receipt, which the next `--add` ignored. It now takes the receipt over (`fixed/add_doubles_a_load_that_followed_an_addition.py`).
  If some of those 16 rows still have the addition's counters, the receipt stays the addition's, and another `SECOND` adds to all 16.
