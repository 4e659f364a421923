# After a quorum's upgrade, one lost object could cost saved writes

**How it showed.** A quorum of format 4 was upgraded. One place then lost a log's last segment, which no tide had yet, while its other holder was down. An export and strong reads had 88 wrong rows, with no alarm.

**The cause.** A segment of format 4 had a twin, and one of format 5 has a carrier. The old segments had neither that anyone read.

**The fix.** `upgrade` stores each old segment that no tide includes in every place that answers, and puts an old twin over its damaged slot. A carrier was rejected, since a paused owner could put other bytes in the same slot of another place.

**The test.** `testing/known-bugs/fixed/upgrade_leaves_old_segments_without_a_second_object.py`.

**What is left.** A place that is down during the upgrade gets no copy. If it returns before the first new tide, another goes down, and the third loses such a segment, the bug is back. That case has no test.

**Found by** an independent test of the quorum.
