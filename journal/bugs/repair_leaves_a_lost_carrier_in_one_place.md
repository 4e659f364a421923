# `repair` left a log's last carrier in one place

**How it showed.** One place of a quorum lost the last object of a dead replica's log, and `repair --accept-loss` did not store it again. One more lost object and a place that was down then cost a saved write.

**The cause.** No later segment shows that the last one was in two places, and `repair` cured only what it knew to be lost.

**The fix.** It also copies such a segment to a free slot, as its owner's late PUT could. That is no finding, since in a running database most of those are only on their way.

**The tests.** `verify_names_a_last_segment_that_one_place_has_lost`, and `testing/known-bugs/fixed/repair_leaves_a_lost_carrier_in_one_place.py`.

**Found by** an independent test of the quorum.
