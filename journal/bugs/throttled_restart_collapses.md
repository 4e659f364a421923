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

## It still needed about 10 s

**Cause.** In the simulator, a restart 10 tides after a snapshot cost about 2,400 reads. Of those, 300 were for the missed tides, and nearly 600 for the tides that came during the restart.
About 650 were probes and checks of free slots, and 450 the gatherer's probes of 60 logs. All but the first grow with the rate of tides.

**Fix.** While the store throttles and more than a fifth of the logs have joined within 6 s, tides come 640 ms apart. A restart just before a snapshot, which is the worst time, took 8.4 to 9.0 s
until all replicas agreed, and takes 7.4 to 7.8 s. All take writes after 8.2 to 9.0 s, where it was 9.8 to 10.8 s. A gap of 960 ms made admissions slower, and gained little.

**Test.** The scenario `a_fleet_that_restarts_just_before_a_snapshot_on_a_small_store_gets_fewer_tides`, which fails without the fix.

**Cost.** For those seconds, writes show later, and a far replica may mark its answers stale.

**What is left.** On real processes and an overloaded machine, the script took 6, 8, 9 and 10 s, where the old code took 7, 8 and 10 s. That shows no slack yet, so it stays a known issue.
Each replica must read every tide since the snapshot, which takes this store up to 3 s. Skipping to a newer snapshot was tried. It saved little, and cost the local snapshot.
