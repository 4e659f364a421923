# A far replica that alone met a damaged tide refused writes

**Found by** the scenario `a_damaged_tide_just_before_a_takeover_makes_no_far_replica_refuse_writes`, whose seed 17 is the test.

**Cause.** Putting the copy back took seven round trips. Three of them searched the later slots, which matters only if the copy is a seal.

**Fix** (`examine_damaged_slot`). The copy is read beside that search, and ends it if it is a tide. That costs one more GET for a damaged slot.
