# A row expired early while the only right clock was paused

**How it showed.** One replica was paused, and all other clocks jumped two hours ahead. A row with an hour to live was deleted within a minute.

**Cause.** A log's clock stopped counting 20 s after the log had ended, although it had never confirmed the jump.

**Fix.** If the store's clock and the gatherer's have jumped ahead of such a reading, the gatherer's timer continues it for a day (rule T3b). It stays in the header, so it survives takeovers, and rows go on expiring by it.
Each process tells a jump from an outage by its own timer, from its start on.

| Other option | Why not |
|---|---|
| Count every ended log for longer | Each restart would stop expiry for that long. |
| Judge by the headers alone | After an outage of an hour, rows would be an hour late. |
| Continue the clock for ever | If the jump was a correction, nothing could end the delay. |

**Tests.** The scenarios `the_only_correct_clock_outlasts_its_log_if_all_others_have_jumped_ahead` and `a_jump_that_every_clock_has_confirmed_gives_a_dead_replica_no_more_time`.

**Cost.** If all clocks are set forward, or all machines are suspended, and a replica stops before its next reading, then rows and dated keys are late by that jump for a day. There is an alert.

**Found by** the design of [the clocks](../no-clock.md), which accepted it.

## What no rule fixes

Clocks and timers that creep ahead together look like one slow replica, which must stop delaying expiry once it is stopped. A jump that no running process has seen looks like an outage.

The first version continued any clock after any jump of 5 s. In a random run, clocks that had been set back were corrected while a replica died, and rows then stayed. So a clock that was set back is not continued.
The second version did not continue one that was under a minute behind, since a continued clock misses the time of takeovers, and could then not tell that the others were back.
The steady time misses none, so it now decides that for a short lead, and any jump of 5 s counts again (`the_only_correct_clock_outlasts_its_log_after_a_short_jump_of_all_others`).

## Small steps

The argument was that a step of under 5 s cannot be told from a rounded `Date` and a late answer. That is true of one step. But those errors do not add up, and steps do, which the timer shows.
The steady time followed each step, and so forgot it. With 3 s every 6 s, a row with 200 s to live was gone within 180 s (`the_only_correct_clock_outlasts_its_log_while_all_others_step_ahead`).

It now follows a clock at most 1% faster than the timer, which is the drift that a sound timer may have. There is no new constant. The planted bug is `small_steps_are_followed`.
The cost is that of any jump: if all clocks are corrected forward in steps, and a replica stops before it has confirmed that, rows are late by the sum for a day. A gatherer whose timer is over 1% slow can have the same effect.
What stays a limit is a gain of under 1%, timers that creep too, and a jump that no gatherer has seen. A timer that is right could show the first only if no sound timer drifted.
