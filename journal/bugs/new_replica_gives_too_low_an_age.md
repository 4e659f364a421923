# A replica that has just started gives too low an age

**Open.** **Found by** seed 8 of the random runs `quorum-losses`.

**How it shows.** A replica in London starts just after a time in which some of US-East's answers took 1.5 s. It reads a backlog of tides, and is three tides behind when it first answers. It says 25 ms, and the next tide has been stored for 332 ms. The rows are right for their version.

**The cause** was not found. The bound on a tide's time that the reader draws from free slots is the first suspect. Whether `3a2dad47` has the bug is not known.

**The test** is `a_new_replica_of_a_quorum_knows_its_age`, which is expected to fail.
