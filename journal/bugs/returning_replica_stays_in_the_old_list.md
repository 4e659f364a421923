# A replica that had missed a replacement never took writes again

**How it showed.** A replica was paused or cut off while an emptied place was replaced. When it returned, the old list's marks had been swept. In one script its own bucket was also restored from a backup. One seed of `a_paused_owner_saves_nothing_once_a_place…` needed no such restore.

**Cause.** Without a sound majority every probe of a tide fails. Only a tide or a 404 made the reader look at the manifest, which names the new list.

**Fix.** A probe that fails while no majority is sound reads the manifests.

**Test.** `fixed/returning_replica_stays_in_the_old_list.py`.

**Found by** that script, and again by the scenario.
