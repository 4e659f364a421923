# A replica that came late to an abandoned takeover waited twice

**How it showed.** With no compactor left, replicas that had been paused began to gather only after more than 5.5 s. One that had just started took no writes 10 s after all faults had ended.

**The cause.** A standby had sealed the term and died. Its promise, its unpublished manifest and its last heartbeat each cost a wait that begins when they are first read.
A replica [read the votes](abandoned_takeover_doubles_the_wait.md) about 2.2 s after its return, and the heartbeat after 2.5 s. A heartbeat counts from the start of its sender's silence, which a latecomer has not seen, so it seemed new.
All replicas' waits for the promise also ended together, so Sydney could win, whose takeover is the slowest.

These waits are older than the work on [waiting readers](../waiting-readers.md) and on repeats. But before it the scenario failed in none of 96 runs, and after it within its own 24. Which change used up the margin was not traced.

**The fix.** A replica that finds a seal, and has not pulled without a break since the last tide was cut, reads the votes at once. It also follows the heartbeat until it prepares. No wait is shorter; each only begins sooner.

Two other ways were judged by reasoning. To read the votes at any seal would make the whole fleet do so at each handover. To shorten the wait for a heartbeat of unknown age could displace a live gatherer on a slow link.

**The test.** `an_abandoned_takeover_does_not_make_the_replicas_wait_twice` failed before, and now passes in all of 72 runs. Two tests of the detector have the rule and the heartbeat's date.
Seed 33 of the kind `quorum` passes too, but takes another course now, so no whole run shows the gain from the heartbeat.

**The cost.** Six GETs, and two more each second until it prepares, for each such replica.

**Found by** the simulator's scenarios and random runs.
