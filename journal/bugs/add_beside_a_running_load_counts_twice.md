# `load --add` repeated the write of a running load, or of another token

**How it showed.** A plain load and one with `--add` overlapped. Both succeeded, and the counter was doubled. With another token, `--add` also refilled a counter that was back at zero.

**Cause.** The two runs had different keys, so `--add` tried to use up the other's. That run then went on under its next key. And a token with other limits did not see that a key was used.

**Fix.** [One receipt for each write of a file](../bulk-writes.md#an-increment-that-two-runs-may-send), which only a saved write leaves.

**Tests.** `fixed/add_beside_a_running_load_counts_twice.py`, `fixed/add_with_another_token_refills_counters_at_zero.py`, and `a_load_and_an_addition_at_once_count_once`.

**Cost.** `load` of counters needs an upgraded replica, and `--add` needs `tidemark upgrade`. A second run waits for a tide to renew each receipt.

**Found by** an independent test of the tools.
