# A wrong date let a fast timer carry the database's clock over a second ahead

**How it showed.** In the random run `clocks` 900001175, a tide was 1,353 ms ahead. The gatherer's timer ran twice as fast, its wall clock jumped, and it got a wrong date. There is no script.

**Cause.** While a date that had jumped was not yet believed, the lower bound on the store's clock could run for as long as the wall clock showed to have passed. A jump of the wall clock lifted that limit.
So did a late answer, since its delay was measured by the fast timer and then taken from the wall clock.

**Fix** (`bucket/src/client/date.rs`). The bounds no longer read the wall clock. They use the time that has surely passed, which holds for a doubled timer.
After a pause the lower bound can then be seconds behind, and it limited a replica's correct wall clock (`clocks` 910000383, 910001360, 920002080 and 920002387). So for that limit alone, the wall clock still counts while a date has jumped.

**Tests.** `a_wrong_date_and_a_jump_of_the_wall_clock_do_not_let_a_fast_timer_raise_the_clock`, `a_replica_stamps_by_its_wall_clock_after_a_pause_in_which_the_stores_clock_has_jumped`, and a unit test in `date.rs`.

**Cost.** For the 3 s after the store's clock has jumped, the lower bound may be about a second further behind, or by the length of a pause. Not measured.

**Found by** a random simulation.
