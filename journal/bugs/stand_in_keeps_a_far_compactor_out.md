# A replica that stood in kept a far compactor out, so nothing was swept

**How it showed.** In `promotion` 223, two compactors ran and the bucket grew for the last 80 s of the run. A replica beside the home had begun to fold in their place.

**Cause.** A stand-in does not sweep, and relies on a compactor to claim the next epoch. That takes a read and a swap, with no other manifest between them. With a `snapshot-every` of 300 ms or less,
a compactor with a round trip of 300 ms nearly always lost. Only a quorum had a rule for this.

**Fix** (`compactor/src/fold/epoch.rs`). A stand-in publishes at most once a second, whatever the setting. That limit already held for a `snapshot-every` of 4 s or more.

**Test.** `a_far_compactor_replaces_a_stand_in_although_snapshots_are_frequent`. Without the fix, the compactor was still out after a minute in four of six seeds.

**Cost.** With a very short `snapshot-every` and no compactor, the snapshot is up to a second older.

**Found by** the first random runs that promote.
