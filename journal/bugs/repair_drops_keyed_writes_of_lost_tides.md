# `repair` dropped the keyed writes of lost tides

**How it showed.** Several tides were lost with their copies. After `repair`, a keyed write that one of them had saved was gone, although its segment was intact.

**Cause.** Only a tide and the next record which proposals it dropped. So `repair` left out all proposals but those of the last lost tide.

**Fix** (`admin/src/repair/proposals.rs`). The gatherer's decision follows from the start of its term, and from the writes to the proposal's guards since its `checked`. The kept tides and the logs show both.
`repair` keeps each proposal that was accepted however the segments were divided among the lost tides. Of several equal attempts under one key it keeps one.

**Tests.** `fixed/repair_drops_keyed_writes_of_lost_tides.py`, and `crates/admin/tests/admin/lost_proposals.rs`.

**Cost.** `repair` reads the few kept tides that those proposals had not checked.

**Still open.**

- A conditional write whose [verdict is in no later tide or segment](repair_guesses_the_gatherers_verdicts.md).
- A delete in the lost tides wins over a later write there that may not have seen it, if [its tide is unknown](repair_misplaces_deletes.md).
- If no intact tide bounds the lost ones, `repair` ends the history before them, and the next gatherer drops their proposals. The plan counts them. No fix was tried.
- A gatherer that has touched 800,000 rows since a proposal's `checked` may drop it for lack of memory. `repair` would keep it, if nothing has touched its guards.

**Found by** a review of the documented limits, which gave each a script.

An independent test of the fix found that a kept keyed delete overruled a later write, and a keyed `add` outlived a later `remove`: in one tide they are concurrent. Such a proposal was first left out, and [is now put in order](repair_drops_a_proposal_that_a_later_write_followed.md) (`fixed/repair_lets_a_keyed_delete_overrule_later_writes.py`).
