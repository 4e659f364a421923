# `changes --lost` showed 2 of 12 writes that had lost to a rank

**How it showed.** Twelve late reports arrived at once.

**The cause.** A line was made from the winner of the tide's delta. The delta had some of the losers, but of one segment it keeps only the highest rank, so the others were in no tide at all.

**The fix.** `--lost` prints the delta's other values, and a tide lists what its rows leave out, in an extension. That includes the operations that a delete in the same tide overrules, which left no trace either.
The rows could not hold them, since earlier programs refuse two values of one origin. The cut says whether its tide has the list, so `repair` makes the tides of earlier programs again with their own bytes.

**The tests** are `each_write_that_loses_within_its_tide_shows_on_request` and `a_cut_makes_the_same_list_of_lost_operations`.

**The cost.** A tide carries those operations, so ranked writes to one register take as many bytes as writes to different rows. The tides of earlier programs have no list, and nor have the writes that a named snapshot takes ahead of the tides.

**Found by** an independent test of the tools.
