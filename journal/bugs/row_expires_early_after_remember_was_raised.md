# A row expired early after `remember` was raised

**How it showed.** [The paused replica's clock](row_expires_while_the_right_clock_is_paused.md) was not continued if `remember` had just been raised, or the database imported.

**Cause.** The gatherer took the keys' horizon plus `remember` for a time that every clock had shown. That time was in the future, so the right clock seemed to have been set back.

**Fix.** When the slowest clock falls by a minute or more, the header keeps the time that it had shown.

**A failed attempt.** With only the horizon, seed 19 of `clocks` continued a clock that had been set back, and a row stayed.

**Test.** `testing/known-bugs/fixed/row_expires_early_after_remember_was_raised.py`.

**Cost.** A few bytes in those headers.

**Found by** an independent test of the core.
