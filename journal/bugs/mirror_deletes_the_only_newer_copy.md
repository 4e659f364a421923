# Mirrors deleted the only newer copy after a rollback of the home

**How it showed.** 20 of 20 later writes were gone, with no alarm.

**Cause.** Rule M7 made the mirrors follow the home.

**Fix.** Nothing starts while a mirror is ahead, by [the check at every start](../identity-and-order.md). A compactor that finds such a mirror later exits. No command overwrites it: the operator promotes it, or leaves it out.

**Tests.** Three tests in `crates/admin/tests/admin/identity.rs`.

**Cost.** After a rollback the database waits for an operator. A mirror that stays silent through 16 takeovers of the second history can no longer be recognised.

**Found by** an independent test of the engine, after [the design](../promotion.md) had accepted it.
