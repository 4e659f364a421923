# Behind HAProxy, a live query never found its index

**How it showed.** If only one replica of three had the index, `query` worked and `live_query` always failed.

**Cause.** Only `/v1/query` went to the backend that asks every replica. A watch went by the hash of its client's address.

**Fix.** A watch with `index=` goes the same way as a query.

**Test.** `test_every_query_reaches_the_only_replica_with_the_index` in `testing/deploy/test_haproxy.py`.

**Cost.** All live queries of an index go to the first ready replica that has it, as its queries do.

**Found by** an independent test of the clients.
