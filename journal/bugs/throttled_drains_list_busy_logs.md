# On a throttled store, strong reads listed most busy logs

**Found by** `strong_reads_on_a_throttled_store_search_busy_logs_less`, which has its first limit of 35 listings again.

**Cause.** A log counted as busy for 700 ms, and had 1.3 s to raise its floor. With stretched gaps and repeated requests it often missed both.

**Fix.** While the store throttles, these are 1.3 s and 1.94 s. Ten drains of seven logs made 40 to 58 listings, 27 to 40 with the first change, and 7 to 13 with both. The reads take 3.1 s each, as before.

**Cost.** A strong read just after a busy replica's death waits 640 ms longer there.
