# Two reverts corrected each counter twice

**How it showed.** With tokens that had different limits, 200 of 200 counters ended at -897 in place of 3.

**The cause.** Reverts took turns by idempotency keys. Those differ between such tokens, and expire during a long pause.

**The fix.** Each write has [a condition on the tides since its read](../bulk-writes.md), and the turns are gone.

**The test** is `a_paused_revert_brings_back_no_erased_field_and_corrects_no_counter_twice`, in `crates/tidemark/tests/operator/bulk.rs`.

**The cost.** A counter is not put back in a row that is written twice a second or more. The row is named as `busy`.

**Found by** an independent test of the operator's tools.
