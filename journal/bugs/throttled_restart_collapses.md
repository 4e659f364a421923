# Replicas that restarted together on a throttling bucket took half a minute to answer

**How it showed.** Thirty replicas restarted on a bucket with 100 writes and 300 reads a second, and answered
after 29 s. The script is `stops/throttled_restart_collapses`.

**Cause.** Most of the reads that the store served did not help anyone to catch up. They were checks of free slots, and
probes of the thirty logs that had lost their owners. A new gatherer used short gaps, since no replica could
vote yet. And one 503 made a replica give up its local snapshot, or wait with its join request until it had caught up.

**Fix.** [The rule for waiting](throttled_fleet_never_recovers.md). Also, the check of a local snapshot repeats its
throttled requests, and a join request that was rejected is sent again.

**Test.** The scenario `a_fleet_that_restarts_together_on_a_small_store_recovers`, which fails without the fix.

**Cost.** As for that rule.

The freshness probes go on while a process limits its reads. The scenario passes 24 seeds with them and without, and a replica
that cannot show its age refuses writes.

**What is left.** The script took 5 to 10 s in five runs on a busy machine. Each replica must read every tide since the
snapshot, so a restart just before the next snapshot needs most of what this store serves in 10 s. In the simulator, 2 of 12
restarts at different moments took up to 11 s until all replicas took writes. That store has about half of the reads that a new
S3 bucket has for each of 300 replicas. Skipping to a newer snapshot was tried. It saved little, and cost the local snapshot.

**What is left.** On the merged code and a busy machine, one run took just over 10 s. So the script stays, as [a known issue](../../README.md#known-issues).
