# Writes took 20 s to show if each 503 closed its connection

**Found by** an independent test of overload.

**How it showed.** A third of the reads of 40 logs got a 503 with `Connection: close`, as S3 has been seen to send. Writes showed after 5.5 s, and at worst after 20.9.

**Cause.** A store that throttles gets only 8 new connections a second. Each 503 took one, so the gatherer could send only about 24 requests a second.

**Fix.** An answer that closes its connection earns a token for a new one, since that adds no load. Writes then show after 1.1 s, and at worst after 3.6.

**Test.** `a_store_that_throttles_gets_a_new_connection_for_each_that_it_closes`, in `bucket/src/client/pool/budget.rs`, and `testing/known-bugs/fixed/throttling_that_closes_connections_starves_the_gatherer.py`.

**Cost.** Such a store gets a handshake for each 503.
