# On a throttling store, digests got 429 long after the writes had stopped

**How it showed.** `testing/promises/run.py --mix throttled-restarts --seed 1317` broke B9.

**Cause.** While fetches are limited, one cold read may wait and the others are refused. A digest was refused like any other, and no cache could answer it later.

**Fix.** A digest waits for its turn, within its timeout. Only a few run at once. The scan for deleted rows waits too.

**Test.** The scenario `a_digest_waits_for_its_turn_while_other_cold_reads_are_refused`, which fails without the fix.

**Cost.** Other cold reads are refused while a digest has the turn.

## Two other reports of 429

The check of the promises once saw 429s while only the gatherer was throttled, and 15 s after throttling. That was before [throttling was redesigned](../throttling.md).
A replica now limits its reads only after 503s of its own, and for at most 9 s after the last. The scenarios `compactors_that_alone_are_severely_throttled_cause_no_refusal_of_a_read` and
`backpressure_is_released_when_a_long_shortage_ends` check both. Neither report was reproduced.

**Found by** the check of the promises.
