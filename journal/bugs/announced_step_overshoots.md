# While the store's clock was ahead, a write was stamped over a second ahead

**How it showed.** In the random run `clocks` 20, the store was ten years ahead, every machine was right, and gatherers were paused and replaced. A write was stamped 1,169 ms ahead. There is no script.

**Cause,** by reading. A step that waits for the replicas' reports advances as the clock runs. But the clock also runs for earlier time that the store confirms late, and the step's end already included that.
Replicas add an announced step to their timestamps, and only the store's clock limited it.

**Fix.** The step's end advances by no more than the timer has counted since the last tide (`DatabaseClock::run`).

**Test.** That run is part of `wrong_clocks_leave_writes_in_order_and_expire_nothing_early`, and passes now. Another change came in between, so this does not prove the cause, and a directed scenario is still needed.
