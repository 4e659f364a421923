# The console showed what it did not know as healthy

**How it showed.** A console that was opened 35 s after a replica's death had no warning for 15 s, and then said "silent 15 s". A cut-off replica showed the others' lag as 0 ms.

**The cause.** Silence counted from the first call of `/v1/overview`. A lag was the time since this replica had applied a tide, even if it had done so late, and the last figure stayed while no tide came.

**The fix.** The first silence [comes from the header](../console.md#lag). Timing starts afresh after 3 s without a tide, and while the replica catches up. Until then a lag is null, or marked as a lower bound.
The page also marks a stale query, a time beyond a histogram's last bound, missing metrics and a failing mirror. It drops the last query's count at a new question, and a bucket's size when a listing fails.

**The tests** are in `crates/tidemark/tests/web/test_console_limits.py` and `overview/lags.rs`.

**The cost.** While a console is open, the replica builds its status once for each tide.

**Found by** an independent test of the clients, in Chromium.
