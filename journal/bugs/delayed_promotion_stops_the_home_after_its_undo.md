# A delayed promotion stopped the database after its undo

**How it showed.** Promoting the old home said that it is the home. The interrupted promotion's swap then landed, and nothing started.

**Cause.** That path made no swap, and so cancelled none.

**Fix.** It begins with `read_before_change`, as `configure`, `places set` and `snapshot drop` do. If the delayed swap comes first, the command undoes the move.

**Test.** `fixed/delayed_promotion_stops_the_home_after_its_undo.py`.

**Cost.** One swap that changes nothing.

**Found by** an independent test of the operator's tools.
