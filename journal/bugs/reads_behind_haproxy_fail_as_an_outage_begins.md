# Behind HAProxy, reads failed for a second as an outage began

**How it showed.** Plain HTTP reads got `behind_session`, although the replica with the session's write could answer them.

**Cause.** Replicas fail their checks up to a second apart. While any counted as fresh, no read went to the others.

**Fix.** While only some replicas are fresh, reads use a backend that lists the fresh ones and then all. Its first try goes to the client's last replica by name, since a position in the list shifts when a server is down.

**Test.** `test_as_an_outage_begins_a_session_finds_its_write_at_a_stale_replica` and `test_a_client_reads_where_it_writes_while_another_replica_is_stale`.

**Cost.** One more list of servers to fill in.

**Found by** an independent test of the clients.
