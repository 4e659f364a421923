# An old copy of a tide was put over the seal that had won its slot

**How it showed.** In the random run `clocks` 900000089, a replica stopped because a seal had been replaced.

**Cause.** A tide's copy was damaged before its slot was filled. So the slot alone picked the winner, which was a seal, and the copy stayed as it was.
Later the copy became readable again and the seal was damaged. A reader restored the slot from the copy, which began a second history.

**Fix** (`bucket/src/log/copies.rs`). Whoever wins a slot whose copy is damaged replaces the copy with the slot's bytes.

**Test.** `whoever_wins_a_slot_replaces_its_damaged_copy`.

**Cost.** Two more round trips, only for a slot with a damaged copy.

**What is left.** A winner that dies between the two PUTs leaves the damaged copy, and so does the seal of `repair`. The same two further faults then have the same result.
