# Answers were called fresh while the uploads of tides were slow

**How it showed.** While each PUT took 2.8 s, answers lacked writes of 6.5 s before, with `stale: false` and an age of 1 s.

**The cause.** A replica related the gatherer's timer to its own by a tide's arrival. So the time of the upload was counted by nobody. The first tide of a term was dated by its arrival alone, and that error then stayed for the whole term.

**The fix.** A tide that acknowledges an earlier one was sent after that one was stored. So it counts as sent when the earlier one arrived. The time between the two sendings is added only if it is no more than the gap and half a second, as on a healthy store.
A new term's tides count only once one of them is acknowledged. The gatherer cuts a tide for that at once. A replica that has just started goes by its first tide's arrival until then.

**Attempts.** The gatherer could report its uploads' times in `unread_ms`. One slow upload would then have made the next, timely tide stale too. Limiting the added time to one second left ages 1.05 s too low in the test.

**The tests.** `a_fresh_answer_lacks_no_old_write_while_the_uploads_of_tides_are_slow` and `the_time_of_slow_uploads_counts_from_the_first_tide_of_a_term`.

**The cost.** After a takeover, answers can be stale for one more upload, and there is at most one more tide.

**Found by** an independent check of recorded histories.
