# With one home, a far process won the gathering and kept it

**Found by** the benchmark, and an independent test of the deadlines. After one failover every write stayed slower, until an operator restarted the far process.

**Causes.** Only a quorum preferred one compactor to another. Among replicas, distance counted little beside the random stagger.

**Fix** (`gatherer/src/detector/distance.rs`). Tides announce the gatherer's shortest round trip. A standby of the same role that is nearer by a third and by 40 ms asks for a handover after 10 s,
or a replica after 10 to 20 s. The gatherer gives its best round trip ever, and the standby its recent one, so a slow store moves nothing.
If the replicas are in several regions, each draws its stagger from the third of the range that its distance gives it, as in a quorum.
That alone let London win 13 of 100 seeds: far replicas prepare early and store the last tides from their copies, which restarted the near ones' wait. Those now prepare after 2.1 s.

**Tests.** `far_gatherers.rs`.

**Cost.** One more adaptive rule, and a few bytes in each tide. The handover pauses the tides for about a second. If the near region is lost too, the takeover begins up to 1 s later.

**What is left.** If no near process runs, these deadlines are still missed:

- *One conditional change a second.* The segment, its GET, the tide's copy, its slot and its GET add up to three round trips, or 0.9 s from Sydney. Polls and ticks make that 1.05 s.
- *A lone far replica that starts behind half a seal.* A fleet in one region no longer waits for nearer replicas, and a far gatherer with few logs begins with its widest window.
  That gains little: of 100 seeds, 15 still need over 10 s, where 20 did. The shorter wait alone showed no gain. The rest is 3 s of waiting and about twenty round trips in turn.
