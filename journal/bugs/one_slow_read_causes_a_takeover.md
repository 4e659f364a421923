# One slow answer made a gatherer offer its place

**How it showed.** `a_store_that_is_only_slow_refuses_nothing_and_stretches_no_gap` failed in 4 of 60 seeds, with a needless takeover.

**Cause.** While a listing is slow, the gatherer judges its reads of the join requests by one HEAD. If that took 2.5 s and had no hedge, the next tide was an offer.

**Fix** (`repeat_if_slow` in `gatherer/src/joins.rs`). The HEAD is sent again after half a second, and either answer counts.

**Test.** The same scenario, whose seed 2 fails without the fix.

**Cost.** One more HEAD beside 18 reads, only if both the listing and the first HEAD are slow.

**A second cause.** With a tenth of the answers slow, 38 of 100 seeds still had an offer, mostly for one held-up tide. The hedge delay is a 96th percentile, so it had become the slow time itself, and the budget was empty.
A gatherer's PUTs and GETs are now hedged after twice their median and 0.2 s at the latest, and then need no token (`bucket/src/client/monitor.rs`). Its few reads of join requests are repeated as the HEAD is.
The test is `a_share_of_slow_answers_causes_no_takeover`. A healthy store has no such tail, and one that throttles or queues gets no more hedges.

**What is left.** Both scenarios pass 100 seeds, but 3 of the first still have an offer. With only the PUTs free of tokens, 13 had.

**Found by** a test.
