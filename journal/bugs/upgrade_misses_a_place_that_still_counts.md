# A place that missed a quorum's upgrade denied saved writes

**How it showed.** London lacked an old segment that no tide had. It went down during `upgrade`, or the command was killed just after it had changed the format. London then returned, US-East lost that segment, and Sydney went down. An export and strong reads each had about 90 wrong rows, with no alarm.

**Cause.** The command gave London its mark first, and the third copies last. The known issues blamed a place that is down from the start. That one gets no mark, so it never counted, and the test passes for it without the fix.

**Fix.** The copies are made before the format changes too, and a place that still lacks one loses its mark, so that a compactor replaces it. If two places lack some, the command fails.

**Test.** `fixed/upgrade_misses_a_place_that_still_counts.py`.

**Found by** reading.

## An old replica that still runs

Against the runbook, it could save a write between the first copies and the change of format. That had its third copy only once the command had ended.
A script kills the command at its first swap, loses the segment in one place and takes the other down. An export then succeeded with wrong rows, and the script counted 88.

**Fix.** A quorum's manifest is swapped twice. The first swap changes only the envelope's version and the compactor's name, so neither program starts. The fence and the copies follow, and then the swap that sets the feature.
If the fence finds a lost object, the format changes all the same, since only the new `repair` can help.

To fence before a single swap would leave the old program usable after an interruption. But a busy old gatherer can stay ahead of its seal for ever, and a standby can begin a new term behind it.

**Cost.** One more swap. After an interruption, nothing runs until the command is repeated.

**Test.** `fixed/upgrade_is_killed_beside_an_old_replica.py`.
