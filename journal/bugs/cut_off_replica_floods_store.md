# A cut-off replica flooded the store with connections

**How it showed.** Cutting off Sydney at the full peak used up the store's 20,000 descriptors. In a fleet of six, a Sydney replica went from 97 descriptors
to 262 within 2 s of a cut, and to 337 on its return.

**The cause.** For 1.5 s each new request got a new connection, although nothing was answered. After that each class could open 32, and 8 more a second.
On its return, every replica caught up as if it were the only one.

**The fix.** Once nothing has been answered for about a round trip (250 to 500 ms), each class opens only two connections a second, until the next answer
([`budget.rs`](../../crates/bucket/src/client/pool/budget.rs)). For 10 s after an absence, a replica keeps to its share of the fleet's fetches, and of 8,192 connections
for catching up ([`startup.rs`](../../crates/replica/src/pull/startup.rs)). Replicas that start together share those too.

**The tests** are `a_cut_off_replica_opens_few_connections_and_recovers` in `crates/tidemark/tests/api/cut_off.rs`, which counted 177 connections in 8.5 s before and allows 63,
and `a_replica_that_returns_shares_with_the_whole_fleet_for_a_while`.

**The cost.** The end of a cut can be noticed up to half a second later. In a large fleet, a replica that returns alone catches up more slowly for 10 s.

**What is left.** A region's return still takes thousands of connections: see [the measurements](../overload-at-the-peak.md). The standard client, behind a proxy, has no such budget.

**Found by** the benchmark.
