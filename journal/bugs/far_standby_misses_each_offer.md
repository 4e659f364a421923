# A far standby missed one offer after another

**How it showed.** `gatherer_with_most_reads_denied_offers_late.py`, rarely, and the run `partial` 800000609.

**Cause.** A standby checked its own reads only while an offer was open, and used the result for 2 s. An offer lasts a second, which from Sydney is too short for both the check and the seal.
So it needed offers in a row. If they were over 6 s apart, it also began each time with the wait for the compactors.

**Fix** (`accepts_offer` in `gatherer/src/standby/mod.rs`). The check runs when it is the standby's turn, even if the offer has ended. A check that has passed is used for 10 s, unless
reads fail meanwhile, and offers up to 10 s apart are one series. So the second offer is accepted.

**Test.** `a_far_replica_that_could_not_read_at_first_accepts_one_of_the_next_two_offers`. Without the fix, 37 of its 40 seeds fail.

**Cost.** A single offer that no compactor accepts now makes every replica check once, with 14 requests. A throttled replica sends none. A series of offers costs fewer checks than before.

**What is left.** The first offer still needs 2.5 s of trouble. With 80% of a gatherer's reads failing and standbys only in Sydney, the slowest write of 400 seeds took about 8 s.

**Found by** a random simulation.
