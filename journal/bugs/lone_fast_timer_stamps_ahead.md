# A replica whose wall clock stood still stamped over a second ahead

**How it showed.** In the random runs `clocks` 16 and 630000179, a replica's wall clock stood still, its timer ran twice as fast, and its answers were late.

**Cause.** Such a replica believed its timer for up to 3 s, with nothing to confirm it. Without the timer, it would stamp with an old time.

**Fix** (`replica/src/state/stamp_clock.rs`). It stamps at most 1 s past a time that has surely come: a date of the store, plus half of what the timer has counted since.
A gap of 4 s between answers is taken for a jump, and counts for nothing. So the bound holds on any schedule, for a timer that runs up to twice as fast or jumps by 4 s or more.
If the store is behind the database's clock, the last tide takes the place of the date.

**Test.** `a_replica_whose_wall_clock_stands_still_does_not_stamp_far_ahead_by_a_wrong_timer`.

**Cost.** While its answers are late, such a replica with a correct timer stamps up to about a second behind. Nothing changes for a wall clock that runs.
