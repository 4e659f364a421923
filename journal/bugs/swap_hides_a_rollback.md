# A swap of the manifest hides a rollback that comes just before it

**Found by** a scenario, [by chance](short_rollback_is_overlooked.md).

**How it showed.** The backup had the same manifest, so the swap succeeded. The new snapshot covered the missing tides and named files that were gone. No process stopped (O9), and the sweeper deleted the segments that the backup had kept.

**Cause.** The compactor checked only before the swap. [An earlier entry](../positive-facts.md#what-no-rule-fixes) concluded that no check could help, but did not consider one after the swap.

**Fix.** Such a rollback also takes the new files, which are stored after their tides. The compactor looks for them after the swap, before it stores the manifest's copy or tells the sweeper.
If one is gone with its twin, it puts the previous manifest back and exits. The bucket then has an intact snapshot again, and the readers' usual rules stop them.
A compactor that cannot read files must go on folding, so it looks for the last tide instead.
To exit alone would not have been enough: a standby would have swept on the new manifest.

**Test.** `running_processes_stop_after_a_short_rollback_that_a_swap_of_the_manifest_overtakes` was an expected failure. It now passes, and also demands that the manifest names no lost file.
`one_object_that_is_lost_just_before_a_swap…` and `slow_or_failing_reads_after_a_swap…` show that neither fault makes the compactor exit.

**Cost.** One HEAD for each new file, and a round trip before the sweep. A compactor that can read neither the files nor the last tide publishes nothing more until it can. If a store loses a new file and its twin in any other way at that moment, the compactor exits too, and so does a replica that has just read that manifest.

**Left.** The compactor may die between the swap and the check. Nor is the manifest put back once a takeover has marked it, since a new history may have saved writes on it. The lost file raises an alarm in both cases. The first is an expected failure: `…although_its_compactor_dies`.

**The first attempt** sent those HEADs with the client that reads the tides, and waited up to 2 s for them. A compactor that alone got 503s for files then did not give way in time.
They now use the files' client, and get at most a quarter of `snapshot-every`.

**Later.** [The check now comes before the swap](../one-rollback-check.md#the-swap), so the compactor's death no longer matters, and `…although_its_compactor_dies` passes.
