# A quorum's replica went on reading a local snapshot that it had given up

**How it showed.** In three random runs, reads still failed 11 to 20 s after the replica had found its disk damaged.

**Cause.** A local snapshot can be ahead of the bucket's. Before reads can move to the bucket's, the replica must read the tides in between again. In a quorum it read one at a time for each 17 MiB of its memory,
so a small replica read them one by one. In one run that was 210 tides at 80 ms each. Nothing was stuck.

**Fix.** The replica reads 32 at a time whatever its memory, as it does with one bucket. It keeps only where each tide's rows are.

**Test.** The scenario `a_small_replica_of_a_quorum_answers_soon_after_its_local_snapshot_is_damaged`.

**Cost.** Up to 32 tides are in memory during this recovery, beyond the budget. Reads of damaged rows still wait for it: a round trip for each 32 tides.

**Found by** the simulator's random runs.
