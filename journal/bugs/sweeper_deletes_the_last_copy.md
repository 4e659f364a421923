# The sweeper deleted the last copy of a saved write

**Found by** an independent test.

**How it showed.** A log ended before a saved write, because one holder was down and the other had lost it. The segment returned with its region, and was swept with no alarm.

**Cause.** Every segment of a retired log counted as garbage, whether or not a tide had it.

**Fix.** [The manifest records where each log ended](../last-copies.md), and what lies behind stays unless it was never saved.

**Tests.** `testing/sim/tests/scenarios/last_copies.rs` and `crates/admin/tests/admin/stranded.rs`.
