# A place that was emptied key by key cost a saved write

**How it showed.** One pass deleted London's keys in their order, as the usual tools do. US-East went down during it, and came back whole. Strong reads missed a saved write, and its log was sealed before it. No alarm was raised.

**Cause.** The continuity marks (rule Q27) sorted before the twins of the segments. The sweeper saw them gone, found nothing to copy, and trusted the place again. The rest of the pass left no sign.
The two marks were also far apart, so that in a slow pass the first was stored again before the second went.

**Fix.** The two marks are neighbours, and sort after the other twins and before the vote, the logs and the tides. When a pass reaches them, every slot still has its original.
The refill then stores each twin again, behind the pass. It now does so for seals too, and also if it finds just one mark gone. No release had the marks under their former names.

Rejected: distrusting a refilled place for some time. A pass can take any time, and a quorum that then lost a region would stop for that long.

**Test.** `fixed/slowly_emptied_place_counts_as_filled.py`.

**Cost.** One more PUT for each seal of a refill. The loss of one mark costs a refill's six listings for each other place.

**Left.** A deletion in another order, or of only the twins and the logs, can take both objects of a slot and leave the marks: `losses/place_loses_slots_but_not_its_marks.py`.
While the other holder is down, that place and the third give the same answers as if the write had never been made. To wait for the other holder would end every failover.
Both objects of a tide's copy still sort before the marks.

**The fix made one case worse,** as an independent test found. A refill stores an entry only in its twin, so a second pass takes that before the marks: `losses/second_pass_takes_the_refilled_twins.py`, 4 of 4 runs against 0 of 3.
That takes two passes while one write stays ungathered, and the outage. The old bug took one pass, so the fix stays. A further pair of marks before the twins might cover both, and was not built.

**Found by** an independent test of the core.

**Since format 5,** such a place is [replaced, and not refilled](../replacing-places.md).
