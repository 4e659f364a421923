# A call never asked a restarted replica again

**How it showed.** A query failed after 15 s, although the only replica with its index was back after 1.3 s.

**Cause.** Later rounds left out every unresponsive replica, and only those nearer than the first working one were probed. A working replica that could not answer this call hid all the others.

**Fix.** A call leaves such a replica out only for three times as long as it waited for it. One that refuses connections is then in every round, and a paused one takes about a quarter of the time. A probe of every replica would not have done: Python gives it 250 ms, which is too little for a far one.

**Test.** `test_a_query_waits_for_its_index_to_restart` and `an_unresponsive_replica_is_asked_again_but_takes_little_of_the_time`.

**Cost.** While one replica is paused and all others fail, a call may be waiting for the paused one when another recovers, for up to `timeout`.

**Found by** an independent test of the clients.
