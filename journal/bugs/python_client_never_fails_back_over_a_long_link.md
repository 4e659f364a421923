# A Python client never failed back over a long link

**How it showed.** After one restart of a replica 150 ms away, the client stayed at one 300 ms away, and stalled a call every 4 s.

**Cause.** A call made the check itself, and so gave it only 250 ms. A new connection with TLS takes three round trips.

**Fix.** The check runs in the background, as in the other clients, and has 2 s.

**Test.** `testing/known-bugs/fixed/python_client_never_fails_back_over_a_long_link.py`.

**Cost.** The blocking client starts a thread for each check. The call that starts a check does not gain from it.

**Found by** an independent test of the clients.
