# An emptied place counted until a compactor had run

**How it showed.** A new quorum had only replicas. London was emptied while US-East was down, and a saved write was lost for good.

**Cause.** Only the sweeper stored the continuity marks (rule Q27). While all counters are 0, no place has gone back.

**Fix.** `init` stores the first marks, and a second run stores any that are lacking.
At first it made two of the sweeper's rounds. An independent test showed that those fail on a slow store, and that a second run then refused.

**Test.** `fixed/emptied_place_counts_before_any_compactor_ran.py`, and `a_command_that_was_interrupted_before_the_marks_is_completed`.

**Cost.** `init` takes about three more round trips.

**Left.** A quorum of `9cd28e54` has no marks until an upgraded compactor has reached all three places. The same holds for a new list of places, and for copies that become a quorum. `losses/emptied_place_counts_before_it_has_marks.py` shows the loss. It deletes the marks of `init`, and gives the same result with that release's `init`.

**Found by** an independent test of the core.

**Since format 5,** such a place is [replaced, and not refilled](../replacing-places.md).
