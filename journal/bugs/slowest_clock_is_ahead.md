# The time by which rows and keys expire was later than the one clock that should have held it back

**How it showed.** In six of 100,000 random runs, a tide's slowest clock was further ahead than the oracle allows, by 1 s to 10 minutes. There were two causes.

**First cause** (`clocks` 2010001104, 2010003245, 2010006932 and 2010009118, `keyed-mixed` 2010000535). Every clock was ahead, and one replica's was then set to before 1970.
That clock showed 0, which in a segment means that `repair` has made it. So the gatherer kept the log's last reading, which was ahead.

**Fix** (`replica/src/state/log_steps.rs`). Such a clock reports 1 ms. An `Option` in the segment would say the same more clearly, but would change the stored bytes.

**Second cause** (`keyed-mixed` 2010008185). Every machine was a year ahead, so only the store held expiry back. The gatherer's timer ran at double speed through a pause, which
widened its bounds on the store's clock. One answer with a `Date` 4 s ahead then fitted those bounds, and became the store's reading in the next tide.

**Fix** (`bucket/src/client/repeated_date.rs`). The store's reading is a date that two answers in a row have shown. That rule uses no timer. Tighter bounds would not do: a timer
can also jump, and then any one date fits. The lower of the last two dates would not do either, since a late answer would lower it, and each rise counts as uptime (T4).

**Tests.** `a_clock_that_is_set_back_to_1970_still_counts` and `one_wrong_date_after_a_jump_of_the_timer_does_not_confirm_machines_that_are_ahead`. The oracle is unchanged.

**Cost.** The store's reading is one answer older.

**Found by** the simulator's random runs.
