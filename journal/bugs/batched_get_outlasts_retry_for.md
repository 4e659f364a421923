# A `get` that left its batch got `retry_for` a second time

**How it showed.** It took 26 s with a `retry_for` of 15.

**Cause.** The request that it then sent alone began a new deadline. In Rust, so did the repeat of a stale read at another replica.

**Fix.** The time counts from the start of the call.

**Test.** `test_the_time_in_a_batch_counts_towards_retry_for`.

**Cost.** None.

**Found by** an independent test of the clients.
