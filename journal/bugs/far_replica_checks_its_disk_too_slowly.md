# While LIST failed, a far replica spent 6 s checking its disk

**How it showed.** In `testing/promises/run.py --mix no-list --seed 6`, a replica in Sydney was admitted only after 7.2 s, and saved its first write after 10.4 s.

**Found by** the check of the promises.

**Cause.** The takeover just before had no part in it. No compactor had folded for a while, so the bucket's snapshot lacked over 400 tides, and the replica had kept its disk.
Before it asks for a log, a replica [checks](../../crates/log/src/rollback.rs) that the bucket still leads to its local snapshot.
Without a listing that takes a probe for each tide, and only 32 were in flight: about 13 round trips, each as slow as its slowest answer.

**Fix.** 128 probes are in flight, unless the store throttles. The check itself is the same.

**Test.** `a_far_replica_checks_its_local_snapshot_in_time_without_list`, which fails without the fix.

**Cost.** Up to 96 more connections during such a check. It sends no more requests, unless it finds a rollback.
