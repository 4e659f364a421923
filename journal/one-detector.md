# One failure detector

Whether a gatherer should go on was decided in three files, which mixed the decisions with requests. The term asked about a dozen separate questions of it at each tick, and none could be tested without a cluster.
A quorum needed to add two more: whether the home is silent, and which compactor goes first.

Now [`detector`](../crates/gatherer/src/detector/mod.rs) takes measurements and returns a verdict: go on, wait, offer or stop. The standby's timeouts and its answer to an offer are functions of measurements too.
The standby's loop, its waiting, and the two ways to fence are a file each. The rules and their constants are the same, with two exceptions.

**One count of false takeovers.** There were three: for silence, for computing and for uploading. [The first](takeover.md) doubled the standbys' wait, and each of the others the heartbeats for its kind of work.
Telling the causes apart needed the process's CPU time, which nothing else used. One count now does all three. A successor may therefore send heartbeats for work that its predecessor had no trouble with.
That costs nothing while it works, and a dead gatherer sends none. In an earlier trial with no count at all, one of 36 scenarios failed.

That went one step too far. A compactor that gave up on an upload also lengthened the standbys' wait, although waiting would not have helped it. With three such compactors a replica took over only 9.3 s after the fault.
`compactors_whose_large_puts_hang…` still passed at first, and failed once other changes had moved its timing. The count now says how many of its takeovers were of that kind, and the wait leaves those out.

**The reaper's replica no longer stands by.** Its compactor does. A compactor that stayed out could otherwise take over through its own reaper, with the same faults.

The 61 scenarios on takeovers, half-working processes and slowness passed unchanged.

This did not make the code shorter, although a saving of 400 lines was expected. The measurements have to be declared and filled in, and each special case that remains has a scenario that needs it.
