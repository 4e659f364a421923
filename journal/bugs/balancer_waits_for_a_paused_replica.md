# Behind HAProxy, reads and queries hung at a paused replica

**How it showed.** A query that came before the replica was marked down waited for two minutes, and got 504.

**Cause.** The file had one timeout for all requests, and did not repeat a request after it.

**Fix.** A read or a query goes to another replica 2 s after its own `timeout_ms`. Closing the connections of a replica that is marked down was rejected, since that would also fail requests during every drain.

**Test.** `test_a_read_or_a_query_leaves_a_replica_that_has_just_been_paused`.

**Cost.** A replica that is over 2 s late has its read repeated elsewhere.

**What is left.** HAProxy cannot repeat a query that is larger than its buffer, so that gets 503 if the first replica lacks the index. A query may have 8 MB, and every connection would need such buffers.
The buffer [is larger now](balancer_misses_a_replica_in_an_outage.md).

**Found by** a review of the file.
