# A tide that was made again had another order, and lost a write

**How it showed.** A tide was lost with its copy. `repair` made it again, and said that nothing was lost. A keyed write that had followed a checked delete of its row was then gone at new replicas, and still there at old ones.

**The cause.** A cut records only the first log of its tide, and `repair` takes each log's segments together. Since the gatherer had begun to give each log a fair share first, it interleaved them. The cut's checksum is a sum, and did not notice.

**The fix.** `Intake`, through which both pass, puts the writes in the cut's order before anything is judged or encoded. The format is unchanged.

**What is left.** A tide that a gatherer of `3a2dad47` has cut has no record of its order. That matters only until the next snapshot.

**The test.** `the_writes_have_the_order_of_the_cuts_slots_although_their_logs_were_interleaved`.
The tester's script on real processes is not kept. With the later fixes, it no longer gets both writes saved in one tide, at any of seven delays that were tried.

**The cost.** A stable sort of each tide's writes, which are mostly in order already.

**Found by** an independent test of the core.
