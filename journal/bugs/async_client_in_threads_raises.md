# An `AsyncClient` that the event loops of several threads shared raised `RuntimeError`

**How it showed.** 3% of writes failed with "Event loop is closed".

**Cause.** All loops shared one pool of connections, which each new loop emptied.

**Fix.** Each loop has its own pool and its own limits.

**Test.** `test_the_event_loops_of_threads_may_share_a_client`.

**Cost.** The limits on calls in flight hold for each loop.

**Found by** an independent test of the clients.
