# In an outage, the balancer missed the replica that could answer

**How it showed.** Some clients got 503 for a row that the third replica held. Sessions that had last written there failed every query.

**Cause.** HAProxy's retry avoids only the last server, and repeats no request that exceeds its buffer. A replica that was cut off waited all of `timeout_ms` for the session, so the client gave up before the third try.

**Fix.** `reads` goes through all servers, from where the client last was. The buffer has 256 KiB. A larger request begins at a random server, so the client's retries reach all.
With the header `Tidemark-Failover`, a replica that is cut off answers `behind_session` at once. Doing so for all requests would fail a lone replica's reads in every outage of 2 s. Lowering `timeout_ms` in the balancer would fail long queries.

**Tests.** `test_in_an_outage_…`, `test_a_large_query…` and `…beyond_the_buffer…` in `testing/deploy/test_haproxy.py`.

**Cost.** Each busy connection of HAProxy takes up to eight times the memory, and HAProxy keeps a table of addresses.

**Left.** A request beyond the buffer gets one try. A buffer for the largest would take megabytes for each connection.

**Found by** an independent test of the clients.
