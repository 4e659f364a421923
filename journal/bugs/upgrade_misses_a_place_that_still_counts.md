# A place that missed a quorum's upgrade denied saved writes

**How it showed.** London lacked an old segment that no tide had. It went down during `upgrade`, or the command was killed just after it had changed the format. London then returned, US-East lost that segment, and Sydney went down. An export and strong reads each had about 90 wrong rows, with no alarm.

**Cause.** The command gave London its mark first, and the third copies last. The known issues blamed a place that is down from the start. That one gets no mark, so it never counted, and the test passes for it without the fix.

**Fix.** The copies are made before the format changes too, and a place that still lacks one loses its mark, so that a compactor replaces it. If two places lack some, the command fails.

**Left.** An old replica that is still running, against the runbook, can save a write between the first copies and the change of format. That has its third copy only once the command has ended.

**Test.** `fixed/upgrade_misses_a_place_that_still_counts.py`.

**Found by** reading.
