# A replica that returned to a throttled store took no writes for over 10 s

**How it shows.** In the audit's round `throttled` 4501, a replica had not saved 10 s after its cut had ended (L2). No answer was wrong.

| Seconds after the cut | What the record shows |
|--:|---|
| 1.2 | It has one more tide. The next ones have been swept. |
| 5.2 | It resyncs from the snapshot. |
| 5.6 | The gatherer is cut off. |
| 6.0 | It has a new log. |
| 7.1 | It has the last tide, but has not yet verified that this is the last (R2). |
| 8.5 | A standby takes over. |
| 10.2 | It has the new tides, is still not current, and is killed by the next fault. |

**Cause.** A trace of every request in the simulator showed three:

- With gaps of 320 ms the fleet still wanted twice the store's reads, for good. Half of all requests failed, so each step took seconds.
- The replica's rechecks found their old tides swept. It examined each with three reads, and began again after any 503, without end.
- The check of its swept slot waited for all probes, in turns, although the manifest had already decided.

**Fix.** The gap is 640 ms while the store rejects a quarter of the gatherer's requests, and for 6 s after. That is one more timer: with 1.5 s the overload came back at once, and the worst of 20 seeds took 9.6 s here and 10.4 s for a restart.
A check reads the manifest first if its tides may be swept, ends as soon as that covers them, and repeats only its throttled reads.

With the longer gap, the 503s end when the tides do. Thirty replicas then prepared their takeovers at once. So a fleet of over 16 keeps the long stagger if its last tide reported throttling.

| Mean seconds to recover | Before (6 seeds) | The checks alone (20) | And the gap (20) |
|---|--:|--:|--:|
| This case | 23.6 | 21.8 | 2.6 |
| Thirty replicas restart just before a snapshot | 10.0 | 9.7 | 7.2 |
| Both of their compactors die | 9.2 | 8.4 | 7.4 |

**Test.** The scenarios in `throttled_recovery.rs` with `rarely` in their names.

**Still open.** About one seed in 100 of each case is late: the first were 155, 64 and 103. Those were not traced. The scenarios that end in `…in_time` show them.

**Cost.** On such a store, writes are saved about 300 ms later and shown about 600 ms later, unless the missing 503s make up for it.
The long gap also [made a new replica stale after a stall](new_replica_is_stale_after_a_stall.md), which is fixed.

**Found by** the check of the promises.
