# After a quorum's upgrade, one lost object could cost saved writes

**How it showed.** A quorum of format 4 was upgraded. One place then lost a log's last segment, which no tide had yet, while its other holder was down. An export and strong reads had 88 wrong rows, with no alarm.

**The cause.** A segment of format 4 had a twin, and one of format 5 has a carrier. The old segments had neither that anyone read.

**The fix.** `upgrade` stores each old segment that no tide includes in every place that answers, and puts an old twin over its damaged slot. A carrier was rejected, since a paused owner could put other bytes in the same slot of another place.

**The test.** `testing/known-bugs/fixed/upgrade_leaves_old_segments_without_a_second_object.py`.

A place that missed those copies [could still deny the writes](upgrade_misses_a_place_that_still_counts.md).

**Found by** an independent test of the quorum.
