# A replica that stood in kept a far compactor out, so nothing was swept

**How it showed.** In `promotion` 223, two compactors ran and the bucket grew for the last 80 s of the run. A replica beside the home had begun to fold in their place.

**Cause.** A stand-in does not sweep, and relies on a compactor to claim the next epoch. That takes a read and a swap, with no other manifest between them. With a `snapshot-every` of 300 ms or less,
a compactor with a round trip of 300 ms nearly always lost. Only a quorum had a rule for this.

**Fix** (`compactor/src/fold/epoch.rs`). A stand-in leaves 5 s between its manifests, as a compactor does for a command's turn.

**Failed attempt.** With 1 s between them, the compactor was still out after 15 s in 23 of 100 seeds.

**Test.** `a_far_compactor_replaces_a_stand_in_although_snapshots_are_frequent`. Without the fix, the compactor was still out after a minute in four of six seeds.

**Cost.** While no compactor runs, the snapshot can be up to 5 s older, if `snapshot-every` is short or the load is heavy.

**Found by** the first random runs that promote.
