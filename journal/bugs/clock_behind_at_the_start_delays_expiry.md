# A store's clock that is behind as a gatherer starts can delay expiry for a day (open)

**Found by** the random runs: `clocks` 19, on `92cdf5a4` and the commits just before it.

**How it showed.** The store was ten minutes behind when a replica began to gather, and many clocks were wrong in turn. After all were corrected, a continued clock was still ten minutes behind, and a row did not expire.

**Cause,** by reading. The steady time begins at the store's, and the correction then looks like a jump while a clock that is behind still counts.

**Test.** `rows_expire_in_time_after_the_stores_clock_was_behind` is an expected failure. The other 149 of 150 seeds pass.

**An attempt,** which is in the product. The steady time no longer follows the store's clock back while the machine's is ahead. That seed still fails. Not to continue a clock that is far from the steady time would let rows expire early after an outage and a jump.
