# A replica whose clock had just been corrected stamped a write 4 s early

**How it showed.** In `keyed-mixed` 1300000030 at `a5cbff8`. While a replica was cut off, its wall clock was set back to the right time, and the store's jumped 55 s ahead. It has no script.

**Cause.** While the store's dates have jumped, the wall clock says how much time has passed since the last believed date. One that had gone back said none.
So the store's time seemed old, and the correct wall clock seemed far ahead of it.

**Fix** (`during_jump_ms` in `bucket/src/client/date.rs`). If the wall clock has gone back, the timer says how much time has passed.

**Test.** `time_passes_during_a_jump_although_the_wall_clock_has_been_set_back`.

**Cost.** None.

**Found by** a random simulation.
