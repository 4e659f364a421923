# After restarts on a throttled store, replicas took 28 s to agree

**How it showed.** `testing/promises/run.py --mix throttled-restarts --seed 2217` broke B9 with 27 and 29 s. Compactions failed, and cold reads were refused.

**Cause.** The gatherer's reads of the logs and the listings took over half of the store's 165 reads a second, and the rest made more work when it failed:

- Each strong read searched every log. A busy log had grown by the time of the search, which then began again.
- The logs of the killed replicas were all sealed at once, with 35 requests or more each, just as their successors started. A successor that was still catching up lost its new log in the same way.
- One throttled read ended a merge, which then read its input again. The compactors passed the epoch back and forth, also over failed listings.

The twins of files add no reads, and a throttled reader already skips the check of an overdue tide.

**Fix.** While the store throttles:

- A drain gives a busy log 1.3 s to raise its floor, which needs no request. It does not within 6 s of an admission, since the new replica waits for it.
- A silent log is sealed 5 to 20 s later, each at another time. A log that a keyed write waits for is sealed as before.
- A compactor repeats only the throttled read. A throttled listing does not count against it while reads are throttled too.

The same run then holds, with 5 to 8 s.

**Tests.** In `throttled_recovery.rs`: `strong_reads_on_a_throttled_store_search_busy_logs_less`, `a_throttled_gatherer_seals_silent_logs_later_and_not_all_at_once`
and `a_compactor_keeps_its_epoch_while_the_store_throttles_everyones_reads`.

**Cost.** Under throttling, a strong read takes up to 1.3 s longer, and a dead replica holds the tidemark for up to 20 s longer. A compactor whose every read gets a 503 finds each failure 10 s later.

**Found by** the check of the promises.
