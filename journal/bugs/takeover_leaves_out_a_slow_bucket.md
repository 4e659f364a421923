# A takeover left out a slow bucket, and two clients won one lock

**Found by** an independent test of the quorum.

**How it showed.** One bucket had been down for 4 s, a second forgot its last 3 s, and all processes crashed. The third alone had the last tides, and answered each request in 1.65 s. The takeover began a second history before those tides.

**Cause.** A seal needs two requests where the slot is taken: the PUT, and a read after its 412. The decision gave both together the 2.5 s that one should have.

**Fix.** The bucket's client notes when each request of an operation begins and is answered, and a place is overdue only when a single one has waited 2.5 s (rule Q2d). [The design](../quorum-outages.md) has the options.

**Tests.** `a_slow_place_gets_the_whole_time_for_each_request…` in `places`, `a_takeover_adopts_the_tides_that_only_a_slow_place_has`, and a last phase in some random runs of `quorum-losses`. The planted bug is `whole_operation`.

**Cost.** Beside such a bucket, a decision takes as long as its requests do.
