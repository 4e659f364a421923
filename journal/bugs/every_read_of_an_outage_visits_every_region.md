# While the bucket was down, every read waited for each of a client's replicas

**How it showed.** A client had a near replica, and two others at round trips of 80 and 300 ms. With the bucket down, a loop made 19 reads in 8 s. It used to make 35,000.

**Cause.** An attempt to fix [stale answers after a replica has recovered](client_skips_a_replica_that_has_just_recovered.md), in commit `23238bf6`. It was in no release.
All three libraries asked a stale replica again as soon as it had answered, and not once a second. Only one read at a time did so.
That limited concurrent reads, but each of a row of sequential reads visited every replica.

**Fix.** The attempt is undone, since it was worse than the bug. The same commit's use of `/readyz?for=reads` stays.
Run side by side, the loop made 19 reads with the attempt (median 384 ms) and 51,652 without it (0.1 ms).

**Test.** `test_sequential_reads_in_an_outage_do_not_each_visit_every_replica`, for every library. With the attempt, 50 reads of 50 went to the far replica.

**Cost.** The old bug is open again: a client can give answers that are marked stale for up to a second after another replica has recovered.

**Found by** an independent test of that commit.
