# A row expired early after `remember` was raised

**How it showed.** [The paused replica's clock](row_expires_while_the_right_clock_is_paused.md) was not continued if `remember` had just been raised, or the database imported.

**Cause.** The gatherer took the keys' horizon plus `remember` for a time that every clock had shown. That time was in the future, so the right clock seemed to have been set back.

**Fix.** Only the horizon itself counts as shown.

**Test.** `testing/known-bugs/fixed/row_expires_early_after_remember_was_raised.py`.

**Cost.** If all clocks were set back by less than `remember`, and are corrected just as a replica dies, then rows expire late by that much for a day.

**Found by** an independent test of the core.
