# If nobody could store the manifest, nobody replaced a dead gatherer

**Found by** a test. Writes were saved, and never spread.

**Cause.** A standby had to swap the manifest before its first tide (rule X6a). That stops a swap from before a rollback, whose tides the new seal would cut off.

**Fix** (rule X6d, `gatherer/src/standby/one_bucket.rs`). Such a swap exists only if the sealed slot once held a tide. A standby that has pulled without a break would have read that tide, and halted.
So it waits only a second for the swap. It then gathers, and tries the swap again every 5 s. The second lets a healthy takeover go as before.

**Tests.** `a_fleet_that_cannot_swap_the_manifest_takes_over`, and `replicas_whose_swaps_of_the_manifest_fail_in_any_way_take_over`.

**Cost.** X6a no longer covers one case. A tide is stored, folded and rolled back between two pulls of the standby, which are at most 1.5 s apart. The compactor's swap is then delayed beyond the takeover,
and succeeds although the standby's does not. The compactor's check after its swap remains.

**What is left.** A process that has started or been cut off since the last tide cannot tell this bucket from one that was rolled back, since a rollback would also erase any notice of a coming swap.
If all are such, they still wait (`a_whole_fleet_restarts_while_nobody_can_swap_the_manifest`, which is expected to fail).
