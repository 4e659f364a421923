# A store that had only turned slower kept the gaps long for over five seconds

**How it showed.** `a_store_that_turns_slow_keeps_its_gaps` failed in 2 of 40 seeds, with 90 tides in the five seconds in which it wants more.

**The cause.** A rise of the latency counts for 4 s after the usual latency was last low. That is a median of 32 samples, which follows a step late. The rise itself spaces the requests out, and so delayed it further.

**The fix.** While a rise shows, the old median is not noted again. So one step counts for 4 s from its start.

**The tests.** That scenario, and `one_step_of_the_latency_shows_for_no_longer_than_the_rise_time`.

**The cost.** A queue that stops growing is taken for the usual latency up to a second sooner.

**Found by** the simulator, after a change of timing.
