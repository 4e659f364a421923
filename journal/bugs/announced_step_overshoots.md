# While the store's clock was ahead, a write was stamped over a second ahead

**How it showed.** In the random run `clocks` 20, the store was ten years ahead, every machine was right, and gatherers were paused and replaced. A write was stamped 1,169 ms ahead. There is no script.

**Cause,** by reading. A step that waits for the replicas' reports advances as the clock runs. But the clock also runs for earlier time that the store confirms late, and the step's end already included that.
Replicas add an announced step to their timestamps, and only the store's clock limited it.

**Fix.** The step's end advances by no more than the timer has counted since the last tide (`DatabaseClock::run`).

**Test.** The unit test `an_announced_step_does_not_grow_by_earlier_time_that_the_store_confirms_late`. That random run is part of `wrong_clocks_leave_writes_in_order_and_expire_nothing_early`.

**Cost.** If the store confirms time in large pieces, the step's end falls behind by all but one tide's share of each. The next correct wall clock makes that up: the gatherer's own at the next tide,
or else a replica's at its next report. Until then a replica with a slow clock stamps that much earlier. No request or field is added.

**A second reader** found no way past the limit with a correct timer: the end is a time that a machine has shown, plus at most what the timer has counted since. With a fast timer, the store limits it as it does the clock.

**Found by** a random simulation.
