# A late write brought a row back after a checked delete

**Found by** an independent test of the core.

**How it showed.** A delete with `unchanged_since` was saved. A write whose dated key was 5 s older then reached a far replica, and was saved too. It needed no fault.

**Cause.** That replica lacked the delete's tide. The rule for late writes left a delete that the write has not seen to the join, but a checked delete overrules nothing.

**Fix.** Every replica knows a checked delete's intent before the delete is saved. A write that arrives late, while one of its rows has an intent, now waits for that delete's verdict and for a drain, and is refused for a delete of that row which it has not seen (rule W10d).

The first fix waited only for the drain. An independent test of it brought back 17 of 36 rows, since the delete can be stamped after that drain.

**Tests.** `a_late_write_brings_no_row_back_at_a_replica_that_lacks_the_checked_delete`, and `fixed/late_write_races_a_checked_delete_and_revives_the_row.py`.

**Cost.** Such a write waits for the gatherer. So does any late write at a replica that has just started, until the tidemark has passed its snapshot.

## Open

**An expiry** has no intent. A late write starts a new row if it reaches a replica between the reaper's delete and that replica's next tide. `a_late_write_brings_no_row_back_at_a_replica_that_lacks_its_expiry` is expected to fail.
Two fixes were weighed, and neither was built. A drain for every late write would stop all resent writes during a takeover. To read each late write's deadline would add cold reads to every burst of resends.

**A checked delete that `3a2dad47` has made** is not in the manifest's list of deletes. So a late write from before an upgrade can bring its row back at a replica that began with that manifest.
