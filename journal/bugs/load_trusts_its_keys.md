# `load` dropped increments, doubled them, or undid later writes

**How it showed.** After a refused run and one new counter, `load --add` succeeded and added to none of 198 counters. After one lost answer, a run brought back an erased row.
A paused run doubled 9,000 counters that `--keep-counters` had loaded meanwhile. Two runs with different tokens counted twice.

**The cause.** `load` read too much into its keys. It took `key_reused` for a saved write, although its own probe causes that too. It took `replayed` for an earlier run, although the client's retry causes that too. And its increments had no condition.

**The fix.** [An increment has a condition, and only the write's own answer and tide say whether and when it was made](../bulk-writes.md#an-increment-that-two-runs-may-send).

**The tests** are `crates/tidemark/tests/operator/bulk/counters.rs` and `testing/known-bugs/fixed/load_retry_undoes_later_writes.py`.

**The cost.** A write with a counter has 16 rows, not up to 1,000, and each leaves a receipt. In one run on a busy machine, a debug build loaded 14,500 such rows a second, and the release before it 72,000. A load without `--add` stops at a busy row, or at a counter that is created meanwhile. With `--add`, a busy row delays it by `--retry-for`.

**Found by** an independent test of the tools.
