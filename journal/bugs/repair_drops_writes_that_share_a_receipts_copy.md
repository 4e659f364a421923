# `repair` dropped keyed writes that shared a copy of a receipt

**How it showed.** Two customers saved the same write under one key. After those tides were lost and repaired, neither counted.

**Cause.** Every row of a receipt guarded the proposal, also one that its client ignores. So unrelated writes could drop each other, and `repair` could not deduce that both were accepted.
It also took two attempts for one write only if their limits were equal.

**Fix.** A row guards a proposal only if a receipt there would answer it. A copy for other clients, a *notice*, guards nothing. A limited token is no longer guarded by the unlimited tokens' key, but by their notice of the very same write.
For `repair`, two proposals are attempts of one write if each would drop the other and their effects are equal.

**Test.** `fixed/repair_drops_writes_that_share_a_receipts_copy.py`, also with `CASE=limits` and `CASE=root`.

**Cost.** Off the fast path, an unlimited token stores three receipts in place of two.

**Ruled out.** To ignore those guards only in `repair`. It could then keep a dropped proposal whose next attempt is in a later tide.

**A second case, caused by this fix.** Two customers' refused attempts were both kept for an unlimited token's saved one (`fixed/repair_keeps_two_refused_writes_for_a_saved_one.py`). An attempt now stands only for one that excludes no more than it does. If both customers' were the saved ones, [the next tide says so](repair_guesses_the_gatherers_verdicts.md).

**Found by** an independent test of [the receipts' copies](key_counts_twice_after_limits_change.md).
