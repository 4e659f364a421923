# With right clocks, the earlier write won on a store that rounds `Date` up

**How it showed.** Public logs show Amazon S3 rounding the `Date` of a success up. On an imitation of that, the earlier of two writes won in 17 of 30 rows.

**Cause.** Every date was taken as rounded down. The lower bound was then up to a second ahead, a right wall clock was rejected, and each replica stamped with its own bound.

**Fix.** A wall clock is believed from a second before the lower bound. The bounds themselves are unchanged, and so is the stamp of a replica whose clock is wrong.
The store's clock counts a second less for expiry. The rounding cannot be learned: a store that rounds up looks like one whose clock is a second ahead.

**Tests.** `a_right_wall_clock_is_believed_however_the_dates_are_rounded`. The original script now gives 0 of 30.

**Cost.** On a store that rounds down, a clock that is up to a second slow is no longer corrected. Rows and keys expire up to a second later.

**Found by** an independent test of the stores.

## `clocks` 2060000567

That run of the simulator has another cause. Both writers had wrong clocks, and the later one's answers took 3 s. Its stamp was the lower bound, which never passes the second of the last date, and so was too early.
That is within "a second and a round trip", but the oracle allows 1.5 s. Adding half of the timer's time would let a timer that jumps by 3.9 s put a stamp 2 s ahead, so it was not done.
The seed passes now, but only because the run takes another course.
