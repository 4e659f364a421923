# A storm of takeovers stopped all tides

**How it showed.** A quorum's stores were overloaded, and no compactor gathered. Hundreds of replicas tried to take over, and [none succeeded for minutes](../thousand-replicas.md#the-first-collapse).

**The causes.** Each standby sealed and uploaded the adopted tides while it asked for its promise. And each outbid a rival after 1.5 s, however slow the store was.

**The fix** ([`standby/turn.rs`](../../crates/gatherer/src/standby/turn.rs)).

- A replica seals a silent term only once it has the promise. If it is outbid, it waits for its turn again. A compactor that has lost the promise no longer seals a live gatherer.
- A standby whose takeover lasts over 0.7 s sends heartbeats, for 3 s and the time for its uploads. It does so once for each slot, so one that keeps failing blocks nobody.
- A waiting replica times a small PUT once a second. It adds three to six times the delay to its wait for the gatherer, and twice that to its wait for a rival.

The heartbeats also protect a compactor that is slow to take over. So replicas no longer wait 20 ms for each log beyond 400, which made a fleet of 700 miss the 10 s.

**Not chosen.** Doubling the wait for each failed ballot or term needs no measurement. But the count outlasts the overload, and crashes raise it too, so the fleet would miss the 10 s afterwards.

**The tests** are in `takeover_storms.rs`, with 24 replicas. Nothing was run again with 1,000.

| | Before | After |
|---|---|---|
| A tide of 1.2 MB must be adopted, and each bucket takes 670 kB/s | No term within 20 s | A term after 12 s, and one replica uploads |
| Every PUT takes 2.5 s | A write did not show within 50 s | One term, after 20 s |

**The cost.** A replica's takeover needs one to three more round trips, so it begins 0.4 s earlier. Each replica still downloads the unproven tides while it prepares.
Replicas that accept an offer still seal while they bid, since an offer lasts only a second.

**Found by** the benchmark with 1,000 replicas.
