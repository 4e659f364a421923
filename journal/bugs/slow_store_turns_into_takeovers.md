# A store that was slow for all turned into takeovers

**How it showed.** A quorum of 300 replicas that all wrote [collapsed](../where-the-time-goes.md#a-quorum-in-which-all-write-collapsed) while a store's host was busy.

**Cause.** Replicas reported only a queue that grows steadily, and a store that stops and starts has none. So the gatherer took the delay for its own fault. It repeated its GETs, and then offered its place, which stopped the tides.

**Fix.** Replicas also report answers that keep coming late. While most do, the gatherer treats the store as one that queues. [The entry on slow stores](../slow-stores.md) has the figures.

**Test.** `stores_that_keep_stalling_get_fewer_requests_and_cause_no_takeover`. Without the fix it has two takeovers.

**Found by** the benchmark on many machines.
