# A damaged copy became readable again before the winner of its slot had replaced it

**Found by** a random simulation, `keyed` 1000005840 at `54c66d5`.

**How it showed.** A replica stopped because a seal had been replaced.

**Cause.** A slot's copy was damaged, so another seal won the slot. Its writer shut down before it could [replace the copy](damaged_copy_replaces_a_seal.md).
The copy became readable again, the slot was damaged, and a reader restored the slot from the old copy before any successor had replaced that.

**Fix** (`rewrite_damaged_copy` in `log/src/copies.rs`). Whoever finds the copy of a free slot damaged first stores it again as it reads. The old contents are then gone before anything else can win the slot.

To put one's own bytes in the copy at that point would be simpler. But the first writer may still fill the slot, and the copy would then be readable and wrong.

**Test.** `a_copy_that_becomes_readable_again_does_not_replace_the_seal_that_won_its_slot`. The run itself replays only on its own commit.

**Cost.** Two more round trips, only for a slot with a damaged copy.
