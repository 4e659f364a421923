# The balancer missed the index, and kept readers at a replica that was cut off

**How it showed.** With the index at one of three replicas, a client's queries always got `unavailable`. And the clients of a replica that was cut off saw no change, although two others were healthy.

**Cause.** A retry avoids only the last server, so with a consistent hash the tries went to A, B and A. The backend for reads checked only `/readyz?for=reads`.

**Fix.** Reads go to the replicas that pass `/readyz`, while any does. A query goes down a list of the fresh replicas and then of all. The balancer first waits for a read's body, since HAProxy repeats no request whose body came late.
Round robin would not do: other requests take turns between two tries.

**Tests.** `test_every_query_reaches_the_only_replica_with_the_index` and `test_a_replica_that_is_cut_off_gets_no_reads_while_another_is_fresh`.

**Cost.** Queries are not spread over the replicas that have their index, and one that follows a write may wait for a tide.

**Found by** an independent test of the clients.
