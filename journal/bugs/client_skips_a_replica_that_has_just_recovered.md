# A client skipped a replica that had just recovered

**How it showed.** It gave stale answers for up to 4 s after a paused replica had resumed.

**Cause.** A stale read leaves out a replica that was silent in the last 4 s, or each read would wait for it.

**Fix.** After such a read, one request for `/readyz` waits at that replica in the background, and is repeated every 250 ms if it fails.
A short probe within each read was rejected: while a region is down with its bucket, every read would take 250 ms in place of one.

**Tests.** `test_a_silent_replica_delays_one_stale_read…` for every library.

**Cost.** One more timer. While answers are stale, a client sends a dead replica four probes a second. The blocking Python client uses a thread for that.

**Left.** A replica that was stale in the last second is still left out. Otherwise every read in an outage would wait for all regions. `…was_stale_before` shows it.

**Found by** a review of the promises.
