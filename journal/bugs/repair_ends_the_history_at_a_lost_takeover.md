# `repair` gave up intact tides if a takeover's seal was lost

**How it showed.** Tides on both sides of a takeover were lost, with its seal and all copies. `repair` ended the history before them, and dropped every keyed write since, also those of intact tides.

**Cause.** It looked for a later tide only in the term of the first lost one.

**Fix** (`admin/src/repair/replay.rs`). A term stores tides only after its seal has won. So the lineage of the newest tide shows what the lost seals held, and the first intact tide of that chain follows the lost ones.
That tide [repeats the verdicts of the earlier terms](repair_guesses_for_a_terms_last_tides.md). If it does not, as under an earlier release, the lost tides' proposals are named and left out.

**Test.** `fixed/repair_ends_the_history_at_a_lost_takeover.py`.

**Cost.** None outside `repair`.

**Left.** The history still ends there if the later tides show two histories, or the places changed among the lost tides.

**Found by** a review of the documented limits.
