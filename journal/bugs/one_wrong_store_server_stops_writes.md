# One store server with a wrong clock stopped writes

**How it showed.** A quarter of the store's answers had a `Date` that was 10 s off. A healthy replica logged 136 suspends in 25 s, and refused 345 of 378 writes.

**Cause.** [The check for a suspend](suspend_that_stops_both_clocks.md) assumed one clock. It followed two early dates back, and took the next two late ones for a suspend.

**Fix.** A clock that the dates have gone back from is remembered, and a date that agrees with it is no suspend. Any other date is still compared with the earliest clock.
A clock is forgotten after a minute without an answer. Otherwise a corrected one would for ever hide the suspends that are as long as its lead.

To follow the dates back only after a minute was simpler. But the latest server would then have been the only one that could show a short suspend.

**Tests.** `testing/known-bugs/fixed/one_wrong_store_server_stops_writes.py`, and `a_wrong_server_looks_like_one_suspend_at_most_and_a_real_one_still_shows`.

**Cost.** A server that is ahead still has writes refused for 0.75 s when it first shows. A suspend that stops both clocks, and is within 2 s of that server's lead, shows only in that server's answers.

**Found by** an independent test of the core.
