# `repair` gave up intact tides if a takeover's seal was lost

**How it showed.** Tides on both sides of a takeover were lost, with its seal and all copies. `repair` ended the history before them, and dropped every keyed write since, also those of intact tides.

**Cause.** It looked for a later tide only in the term of the first lost one.

**Fix** (`admin/src/repair/replay.rs`). A term stores tides only after its seal has won. So the lineage of the newest tide shows what the lost seals held, and the first intact tide of that chain follows the lost ones.
That tide [repeats the verdicts of the earlier terms](repair_guesses_for_a_terms_last_tides.md). If it does not, as under an earlier release, the lost tides' proposals are named and left out.

**Test.** `fixed/repair_ends_the_history_at_a_lost_takeover.py`.

An independent test of this fix found the same loss if that seal survived between lost tides, and behind a second run of lost tides. `repair` now looks beyond every gap, and merges the intact tides between two gaps with the lost ones, unless that puts more verdicts in doubt
(`fixed/intact_seal_between_lost_tides_ends_the_history.py`, `fixed/second_run_of_lost_tides_ends_the_history.py`).

**Cost.** None outside `repair`. The tides between two gaps are no longer versions of their own, and their deletes count towards [the limit](repair_misplaces_deletes.md).

**Left.** The history still ends there if the later tides show two histories, or the places changed among the lost tides, or a log both began and ended in them.
So it does if a replica was stopped during them (`losses/stopped_replica_in_lost_tides_ends_the_history.py`, from the same test). That deletes its seals, so a proposal that nobody has judged may have landed in their place, and would pass for accepted. No fix was tried. Tides could repeat where each log ended.

**Later fix.** [The cuts](../cuts.md) replaced all of this, and closed what was left: `fixed/stopped_replica_in_lost_tides_ends_the_history.py`, and `a_log_may_begin_and_end_among_the_lost_tides…`.

**Found by** a review of the documented limits.
