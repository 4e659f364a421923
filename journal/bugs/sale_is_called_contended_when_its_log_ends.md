# A sale got `contended`, although no write conflicted with it

**How it showed.** A replica's log was sealed while sales were in flight, and another replica went on selling from the same counter.

**Cause.** Any change of a guarded row was taken for the reason why a proposal had been dropped.

**Fix.** The rows are blamed only if a tide has a write that conflicts with the proposal, and its log has not ended. Otherwise the answer is `timeout`.

**Test.** `fixed/sale_is_called_contended_when_its_log_ends.py`.

**Cost.** A dropped proposal's rows are decoded from the tides since it was judged.

**Found by** an independent test of recorded histories.
