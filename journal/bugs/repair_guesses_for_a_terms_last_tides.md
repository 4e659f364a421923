# `repair` had to guess for a gatherer's last tides

**How it showed.** If the lost tides were the last of their term, a saved conditional write was dropped, or a delete erased a later write.

**Cause.** A new gatherer began [its list of verdicts](repair_guesses_the_gatherers_verdicts.md) empty.

**Fix** (rule K9). It goes on from the list in the tide before its term. A standby has always read that tide for its header, or has stored it itself. One that starts from a snapshot has nothing to repeat.

**Tests.** In `fixed`: `repair_drops_a_conditional_write_of_a_terms_last_tides.py` and `repair_misplaces_a_delete_of_a_terms_last_tides.py`. Also `the_next_term_repeats_the_same…`.

An independent test of this fix found that `repair` ignored the new term's list if the old term had none to hand on. It now uses a list for each proposal that was checked within it (`fixed/quiet_term_makes_repair_ignore_verdicts.py`).
For one that was on its way during such a takeover it still deduces the verdict, since a term without a list may be of an earlier release.

**Cost.** No request and no wait. A term's tides have the old list too, until the next snapshot.

**Found by** a review of the documented limits.
