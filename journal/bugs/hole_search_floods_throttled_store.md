# The search for holes flooded a throttled store

**How it showed.** In `testing/promises/run.py --mix throttled-takeover --seed 2206`, replicas took 11 s to show every saved write, and refused hundreds of requests with `not_ready`.
`--mix throttled-restarts --seed 2217` took 37 s. The store allowed 165 reads a second. After each takeover, the reads of the logs alone were 570 to 730 a second, and under 100 before the search was added.

**The cause.** A gatherer's first drain sent 400 probes along with its listings. Those got the store to throttle, so LIST failed, and a failed LIST meant 400 more probes in each drain, each repeated after a 503.

**The fix.** Throttling postpones a search, and never makes it larger. Probes wait for LIST, which is repeated, and they stop when it answers.
While the store throttles, drains search a log at most once a second. While it rejects many reads, each log gets two probes a second. No search is left out or cut short.

**The test** is `strong_reads_do_not_flood_a_throttled_store_with_probes_after_a_takeover`.

**The cost**, by calculation. Under throttling a strong read can take up to two seconds longer. If LIST is down while many reads are rejected, strong reads time out, and a retirement takes 30 to 45 s longer.
While LIST hangs on a store that does not throttle, a drain takes one more round trip.

**Found by** the check of the promises.
