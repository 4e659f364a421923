# A far replica refused writes for a moment after a takeover

**How it showed.** In one run of the mix `short-quorum` on a loaded machine, a healthy replica in Sydney answered three writes with `not_ready`, within 50 ms. Its own place had been emptied, and the gatherer had just changed.

**The cause.** A replica takes writes only within 3 s of a pull (W7a). After a silence of the tides that is longer than `keep`, a 404 is a pull only once a check has verified it, and a check that finds a new term counts for nothing.
The replica then had to find the new term, read its 26 tides and verify a 404, all in places on other continents. It was applying tides throughout. The record has no pulls, so this rests on its reported ages and on the code.

**The fix.** In a quorum, the first tide of a term counts as a pull, if a true one came within 3 s before it (W7e). Only the decision to take writes uses that.
A replica that is cut off still refuses writes 3 s after its last answer, and L7 still counts only true pulls.

The other option was to make such a write wait for the next pull. That needed a wait in five places, and `/readyz` would still have failed.

**The figures.** In the simulator, Sydney's place was cut off, the replica's answers were delayed, and a busy gatherer was paused.

| Added delay | Runs with a refusal, before | After |
|---|---|---|
| 100 to 400 ms | 0 of 36 | 0 of 36 |
| 480 ms | 3 of 12 | 0 of 12 |
| 560 ms | 11 of 12 | 9 of 12 |

At 560 ms the checks themselves take about 3 s, so the replica also refuses writes before the new term, and long after it. That is W7a as intended.

**The test.** `the_first_tide_of_a_term_gives_a_far_replica_the_time_of_a_pull`.

**The cost.** Just after a takeover, a replica may take writes up to 6 s after its last true pull.

**Found by** the check of the promises on real processes.
