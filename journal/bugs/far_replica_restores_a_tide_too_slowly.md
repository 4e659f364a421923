# A far replica refused writes while it restored a damaged tide

**How it showed.** `a_damaged_tide_just_before_a_takeover_makes_no_far_replica_refuse_writes` failed in 1 of 300 seeds. One replica in Sydney met the damage alone, and needed 2 s before it could store the copy.

**Cause.** It first looked for evidence in the later slots, and only then read the slot and its copy.

**Fix** (`log/src/copies.rs`). Those run side by side, which saves up to two round trips. The manifest is still read after both.

**Test.** That scenario, in which seed 17 failed.

**Cost.** None.

**Found by** that scenario, once other changes had shifted its seeds.
