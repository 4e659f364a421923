# An `AsyncClient` kept every event loop that was never closed

**How it showed.** 100 calls, each in a new loop, left 400 descriptors open.

**Cause.** The client's pool for a loop kept that loop alive until it was closed.

**Fix.** When a new loop calls, the client drops the stopped loops of the same thread and of threads that have ended.

**Test.** `test_event_loops_that_are_never_closed_leak_no_descriptors`.

**Cost.** A thread that alternates between two loops connects again at each change.

**Found by** an independent test of the clients.
