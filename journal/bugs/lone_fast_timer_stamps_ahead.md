# A replica whose wall clock stood still stamped over a second ahead

**How it showed.** In the random runs `clocks` 16 and 630000179, a replica's wall clock stood still, its timer ran twice as fast, and its answers were late.

**Cause.** Such a replica believed its timer for up to 3 s, with nothing to confirm it. Without the timer, it would stamp with an old time.

**Fix** (`replica/src/state/stamp_clock.rs`). It stamps at most 1 s past a time that has surely come: a date of the store, plus half of what the timer has counted since.
A gap of 4 s between answers is taken for a jump, and counts for nothing. So the bound holds on any schedule, for a timer that runs up to twice as fast or jumps by 4 s or more.
If the store is behind the database's clock, the last tide takes the place of the date.

A fast timer also raised the lower bound on the store's clock, and with it the timestamps of a correct wall clock (`clocks` 700002865). So between tides,
a timer now counts only as far as the wall clock, or that sure time, confirms it.

**Tests.** `a_fast_timer_adds_nothing_to_the_timestamps_of_a_correct_wall_clock` and `a_replica_whose_wall_clock_stands_still_does_not_stamp_far_ahead_by_a_wrong_timer`.

**Cost.** While its answers are late, such a replica with a correct timer stamps up to about a second behind.

**What is left.** In `clocks` 700001420, a write at a replica with a doubled timer still beats a later one at a replica that is a year behind, gathers, and gets its tides late. It could [not be reproduced](../rare-failures.md#the-open-runs-of-clocks).

**Found by** a random simulation.
