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

## With overlap, it needed over 10 s again

**How it showed.** The script took 11 to 13 s, and `a_fleet_that_restarts_together_on_a_small_store_recovers` failed.

**Cause.** Overlap only used up the margin. A third of the reads that the store served were 404s for tides. A starting reader asked for 24 slots at once, mostly
beyond the end of the log. Freshness probes tried for an age that the stretched gap did not allow. That gap also put empty tides 1.28 s apart, so that every replica
examined the free slot before each. And a replica that had caught up waited seconds for a 404 that it could verify.

**Fix.** One rule: a reader that is throttled does not ask for what cannot be there yet.

- A reader begins with six slots, and asks for none before the log can have reached it.
- Until it has verified a 404, it looks for the end of the log after each tide. If its next slot is covered, it resyncs without searching for a lost tide.
- Freshness probes allow an age of 2 s. An empty tide comes at the last tick *before* the second is over.
- While the fleet starts, tides come 800 ms apart, and quiet logs are probed every 2 s.

In the simulator, with 20 to 30 seeds, all replicas take writes after about 6.5 s on average and 7.2 s at most, where it was 8.3 and 10.6 s.

**Test.** `a_fleet_that_restarts_on_a_small_store_takes_writes_well_before_the_deadline`.

**Cost.** While a replica limits its reads, and so for up to 9 s after a shortage, more of its answers are marked stale. While a throttled fleet starts, the first write to a log shows up to 2 s later.

**What is left.** A restart just before a snapshot takes about 9.2 s on average and up to 10.7 s, where it was 10.3 and 11.6 s. The missed tides alone take 4.4 s of the store's reads.
That was [fixed later](throttled_return_is_late.md).

**Found by** the independent review of `cd17eb4`.
