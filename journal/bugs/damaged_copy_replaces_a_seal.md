# An old copy of a tide was put over the seal that had won its slot

**How it showed.** In the random run `clocks` 900000089, a replica stopped because a seal had been replaced.

**Cause.** A tide's copy was damaged before its slot was filled. So the slot alone picked the winner, which was a seal, and the copy stayed as it was.
Later the copy became readable again and the seal was damaged. A reader restored the slot from the copy, which began a second history.

**Fix** (`log/src/copies.rs`). Whoever wins a slot whose copy is damaged replaces the copy with the slot's bytes.

**Test.** `whoever_wins_a_slot_replaces_its_damaged_copy`.

**Cost.** Two more round trips, only for a slot with a damaged copy.

**A standby that dies between the two PUTs** leaves the damaged copy, and a term without tides. Whoever seals that term now replaces the copy, for one more GET beside its check of the seal.
The test is `the_successor_of_a_standby_that_died_replaces_the_damaged_copy_of_its_seal`.

**Later.** The old copy could still become readable before anyone had replaced it. That is [fixed too](healed_copy_replaces_a_seal.md).

**Found by** a random simulation.
