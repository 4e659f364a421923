# The gatherer withdrew an announced step, and a slow replica stamped writes 12 s early

**Found by** a random simulation, `clocks` 1000005572 at `54c66d5`.

**How it showed.** A register write lost to one that was made 1.5 s before it. The later replica's wall clock was 55 s behind, so it stamped by the database's clock and the announced step.

**Cause.** An outage had left the database's clock 11.9 s behind. Within 12 s it counts as current, and a current clock announced only a step of up to 12 s. The step waited for two dead logs to report.
The clock runs 1% slow, so the step passed 12 s during that wait, and was no longer announced.

**Fix** (`gatherer/src/clock.rs`). A current clock announces a step of up to 14 s. It loses 0.2 s in the longest wait.

**Test.** `a_step_stays_announced_while_the_clock_falls_further_behind`. The run passes on its own commit with this change.

**Cost.** If the store and one machine are both 12 to 14 s ahead, that step is announced too. A replica whose wall clock is right objects to it, as to any step of over 12 s. The clock itself moves as before.
