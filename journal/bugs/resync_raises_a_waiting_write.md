# A write that waited through a resync beat later writes

**Found by** the scenario `a_write_that_waits_behind_a_lost_tide_is_not_refused`, seed 13. No release had it.

**Cause.** A write must come after the latest logical time in its token's tide. If a resync had skipped that tide, the snapshot stood for it. But the snapshot also has writes from after the arrival, so the write was raised above them, by half a second in that seed.

**Fix.** A token with a segment now has the latest time of its tide too, and that counts for a skipped tide. A token without a segment [has no room for a time](../one-order.md#what-was-tried). Its write is refused with `behind_session` if the snapshot would raise it, and the next attempt arrives anew.

**Tests.** That scenario, and `a_snapshot_that_skips_the_tide_of_a_token_raises_no_write`. The fix adds no request, wait or byte.
