# Behind a proxy that repeats a request, a write counted twice, and a refused one appeared

**How it showed.** With our HAProxy file and a bucket that came and went, an increment counted twice, and a write that was answered `refused` appeared.

**Cause.** While its backend `writes` was empty, HAProxy sent writes to `reads`, which repeats a request after a 503. The client saw only the second answer. The libraries believed that refusal, and made a new key.

**Fix.** That backend repeats only reads. A refusal names its TCP connection, and a library keeps its key unless that is its own. [The design](../refusals-and-proxies.md) has the options.

**Test.** `clients/tests/test_proxies.py`, and `test_a_write_is_sent_once_while_no_replica_is_known_to_take_writes`.

**Cost.** Behind NAT or a proxy that does not rewrite the header, a write that every replica refused ends as unknown, and so does one with a wrong token. A move to another replica after a refusal takes 3 to 5 s there. A first key that a wrong clock has dated is not replaced there, so that write fails if `/readyz` was too slow to give the time.

**Found by** an independent test of the clients.
