# Open: a replica that returns to a throttled store can take no writes for over 10 s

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

**Cause.** The replica needs a check against the manifest to resync, and another before it takes writes. While the store rejects many of its reads, the reads of such checks take turns, 0.4 s apart, and each 503 costs another turn.
The record has no single requests, so this is from the code and from a simulation of the case. There the replica also spends many of its reads on tides that have been swept.

**What was considered.** Faster checks. The turns exist because the checks of a whole fleet can keep a store throttled so that no tide comes, which is worse. No change was tried.

**Test.** `a_replica_that_returns_to_a_throttled_store_before_a_takeover_takes_writes_in_time` in `testing/sim/tests/scenarios/throttled_recovery.rs` is expected to fail. It is late in 17 of its first 40 seeds.

**Found by** the check of the promises.
