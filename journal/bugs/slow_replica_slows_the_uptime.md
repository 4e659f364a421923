# A replica with a slow wall clock made the uptime run slow for good

**Found by** a random simulation: `keyed-mixed` 67 at `7176476c`.

**How it showed.** One replica was a minute behind, and held the database's clock back. The uptime lost over 14 s in 97 s, so receipts of plain keys stayed too long.

**Cause.** The reports of one wall clock differ in age, so the agreed time fell and rose by some tenths of a second in every poll. The uptime lost each fall
at once. A rise cancelled only what it had not lost yet, so the losses added up.

**Fix** (`gatherer/src/agreed_time.rs`). A rise also cancels up to 2 s that the uptime has lost already, which then count against the next falls.
The uptime still never runs faster than the timer.

**Test.** `a_replica_that_holds_the_clock_back_does_not_slow_the_uptime`. In its seed 3 the uptime counts 188 s of 200 without the fix, and 194 s with it. The usual is 197 s.

**Cost.** None. Nothing changes unless the uptime has lost time.
