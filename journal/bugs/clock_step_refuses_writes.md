# A replica refused writes for seconds after its wall clock was set forward

**How it showed.** In the simulator, Sydney refused writes after a step of 800 ms. In the random run `clocks` 910001569, a replica took none for 10 s after a step of 55 s. There is no script.

**Cause.** A step looks like a suspend, after which the tide reader dropped all that it knew of its freshness. It needed a free slot to regain that, but kept the estimate that times its requests.
In a busy fleet those all find a tide, and a reader that has verified nothing sends no others.

**Fix** (`TideReader::note_suspend`). What the reader knows becomes older by the time that the timer has missed, as after a pause. It drops its requests and its estimate, and so looks for the end of the log as a new reader does.
The rule that ignored older 404s is gone.

**Tests.** `a_far_replica_refuses_no_write_just_after_its_clock_has_stepped` and `a_replica_in_a_busy_fleet_soon_takes_writes_again_after_its_wall_clock_has_jumped`.

**Cost.** After each step of over 250 ms, the tides that were in flight are fetched again. Not measured. A step of over 2 s still counts as a pause, and has writes refused for about a second.

**Found by** a random simulation.
