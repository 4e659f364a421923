# A quorum lost a saved write to one lost object and a slow place

**How it showed.** One bucket lost the last segment of a dead replica, and its other holder answered a second late. The log was retired without the write, with no alarm.

**The cause.** Two places decided that a segment, tide or vote was absent once the third was half a second late. An emptied place counted at once.

**The fix.** [Twins, counters and a wait for slow places](../quorum-twins.md).

**The tests.** The scenarios in `quorum_losses.rs`, `a_lost_or_damaged_vote_costs_nothing_while_its_other_holder_is_down`, and the model's `twins.py`.

**Cost.** [In that entry](../quorum-twins.md#cost).

**Found by** an independent test of the engine.
