# A watch never moved to the only healthy replica

**How it showed.** Four near replicas lost the bucket. The client's reads moved to the far one, but its watch failed at every iteration.

**Cause.** A watch went round the list from its last replica, whatever was known of their health. Three attempts used up `retry_for`, and the next search began at the same place.

**Fix.** All three clients try the better replicas first, and go round only among equals. If the client has made no other call, the first search can still fail, and teaches the second.

**Test.** `testing/known-bugs/fixed/watch_never_reaches_the_healthy_replica.py` for Python and, with `CLIENT=ts`, TypeScript. For Rust, `a_call_can_put_the_better_replicas_first`.

**Cost.** None.

**Found by** an independent test of the clients.
