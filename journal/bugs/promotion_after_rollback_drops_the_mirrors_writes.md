# A promotion after a rollback dropped the mirror's writes

**How it showed.** The documented remedy replaced the mirror's newer snapshot with the home's, and said that nothing is lost.

**Cause.** Any home with the right id was moved.

**Fix.** A home that is behind the mirror counts as unusable, so the promotion is a forced one. If only another mirror is ahead, the command names that one.

**Tests.** [The script](../../testing/known-bugs/fixed/promotion_after_rollback_drops_the_mirrors_writes.py), and `a_home_that_went_back_is_refused_and_its_mirror_is_promoted_with_every_write`.

**Cost.** It needs `--accept-loss`, and makes a new database.

**Found by** an independent test of the engine.
