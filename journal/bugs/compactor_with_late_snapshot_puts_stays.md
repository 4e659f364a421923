# A compactor whose files were stored late kept its epoch

**How it showed.** In the random run `partial` 104230, 80% of a compactor's PUTs under `snapshots/` landed 3.4 s late. Tides stayed unfolded for over a minute.

**Cause.** Slow reads and slow deletes made a compactor give up its epoch, but slow PUTs did not.

**Fix.** They count too, if three of the last eight files took a second longer than they would at 200 kB/s. A replica that stands in ignores
slowness, since nobody would take over from it.

**Test.** `a_compactor_whose_files_are_stored_late_gives_way`, which fails without the fix.

**Cost.** If the store is that slow for every compactor, the epoch changes and work in progress is lost. The epochs then double in length.

**Found by** a random simulation.
