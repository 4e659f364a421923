# A takeover took duplicates of old swaps for a change of the manifest

**How it showed.** By reading `mark_takeover`, and then in its test.

**Cause.** A standby whose swap failed twice accepted anyone's change of the manifest. After a rollback, those changes can be duplicates of an old compactor's swaps.
That compactor's next swap builds on them, and would replace the new history.

**Fix.** The standby repeats its own swap until it succeeds.

**Test.** `swaps_that_land_again_after_a_rollback_do_not_stand_for_a_takeovers_own` in `crates/bucket/src/client/manifest.rs`.

**Cost.** A round trip more for a takeover that loses two swaps in a row.

**With a short `snapshot-every`** the standby at first kept the old rule, since it could lose for ever. Now a compactor leaves 0.8 s between manifests while no tides come, and that exception is gone.
The test uses such a setting, and `a_far_replica_takes_over_although_manifests_come_faster_than_its_round_trips` shows the other side.
