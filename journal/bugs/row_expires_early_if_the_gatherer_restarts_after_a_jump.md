# A row expired early if the gatherer restarted after a jump of the clocks

**How it showed.** The only replica with a right clock was paused, all other clocks jumped two hours ahead, and the compactor restarted. A row with an hour to live was deleted within a minute.

**Cause.** Only the gatherer's memory knew that the clocks [had jumped](row_expires_while_the_right_clock_is_paused.md). A new process took the jumped time for the true one.

**Fix.** While a jump is unconfirmed, each header has the time without it, and a new gatherer takes that on. It is stored as an ended reading with no time left, which earlier programs drop.

**Tests.** `testing/known-bugs/fixed/row_expires_early_if_the_gatherer_restarts_after_a_jump.py`, and the scenario `the_only_correct_clock_outlasts_its_log_if_all_others_restart_after_their_jump`.

**A second case.** At first the header had that time only if the gatherer's clock had jumped too. An independent test lost a row when the gatherer's was the right one. `fixed/row_expires_early_if_the_right_clock_was_gathering.py` tests it.

Going by the store's clock alone then failed the first script in 7 of 16 runs, since its jump is believed only after some seconds. Either clock now counts. One run in nine still failed: the note had the same key as an ended log's reading, and was left out. It now takes the second before.

**Cost.** A few bytes in those headers. A restart no longer ends the delay of expiry after such a jump.

**Left.** If the gatherer dies before it has cut a tide after the jump, and its successor started after the jump, the jump looks like an outage.

**Found by** an independent test of the earlier fix.
