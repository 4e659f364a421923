# After a promotion, `verify` calls the tides damaged that `repair` has given up

**Open.** **Found by** an independent test of the tools.

**How it shows.** `repair` gives up some tides, and a mirror is promoted within `keep`, or the mirrors become a quorum. `verify` then fails, and the sweeper raises an alarm. Nothing is lost, and a second `repair --accept-loss` ends it.

**The cause.** `repair` deletes those tides only at home. In the new home they lie behind a seal, and look like another history.

**No fix was tried.** `repair` could delete them in the mirrors too, but those may be the last copy of their keyed writes, and a mirror may be silent. A promotion could delete the tides that a loss report explains.

**The test** is `tools/promotion_inherits_tides_that_repair_gave_up.py`, which is expected to fail.
