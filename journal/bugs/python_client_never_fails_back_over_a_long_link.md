# A Python client never failed back over a long link

**How it showed.** After one restart of a replica 150 ms away, the client stayed at one 300 ms away, and stalled a call every 4 s.

**Cause.** A call made the check itself, and so gave it only 250 ms. A new connection with TLS takes three round trips.

**Fix.** If that check gets no answer, another runs in the background, and has 2 s. To check only in the background was tried first. An asynchronous client whose loop runs only during its calls then learned too late that a replica was back, and `test_a_replica_that_was_silent_is_used_for_reads_before_it_takes_writes` failed now and then.

**Test.** `testing/known-bugs/fixed/python_client_never_fails_back_over_a_long_link.py`.

**Cost.** While a nearer replica is silent, one more request every 4 s, for which the blocking client starts a thread.

**Found by** an independent test of the clients.
