# `export` failed at a damaged tide whose copy was intact

**How it showed.** With no process running, `export` asked for `repair`.

**Cause.** It read a copy only if the slot was free.

**Fix.** `export` and the history's commands also read the copy of a slot that cannot be decoded, as the next gatherer would. `verify` and `repair` still see the damage.

**Test.** `fixed/export_fails_at_a_damaged_tide_with_a_copy.py`.

**Cost.** If no later tide shows that the copy counts, `export` waits and then stores it, as for a lost tide.

**Found by** an independent test of the operator's tools.
