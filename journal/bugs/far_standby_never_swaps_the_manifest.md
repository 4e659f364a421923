# A far replica could not take over while a compactor was publishing

**How it showed.** In the runs `partial` 800000234, 800001155 and 800001502, and `keyed-mixed` 800000487. Writes stopped spreading for as long as the near compactor could not gather.

**The cause.** A standby must swap the manifest before its first tide (rule X6). If the compactor published once in each of the standby's round trips, that swap failed for ever.

**The fix.** The swap only has to make earlier swaps fail, and anyone's change does that. The standby reads the manifest beside each attempt, and stops once two such reads differ.
That also saves a round trip when its known manifest is out of date.

**The test** is `a_far_replica_takes_over_although_the_manifest_changes_in_each_of_its_round_trips`.

**The cost.** One GET in a takeover. Rule X6 now misses one case: after a rollback, a duplicate of a swap from before it lands between the two reads, and the swap that followed it lands later still.

**Found by** a random simulation.
