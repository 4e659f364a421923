# `delete --prefix` erased a write at its own replica

**How it showed.** With a slow gatherer, a write arrived half a second after the delete of its row, at the same replica. It was saved, and the row was gone. `revert --delete-new` sends the same kind of delete.

**Cause.** The delete is a proposal, which nothing shows before its tide. A write behind it in the log neither fails its condition nor has seen it. The command cannot see that write, and the gatherer may have accepted the delete before it arrives. So only the replica can prevent this.

**Fix.** Rule W9 (`replica/src/state/checked_deletes.rs`). A write waits for an own delete of its row that tests `unchanged_since`, and then takes a past which has that delete. It is refused, and may be sent again, if that past would add anything else to its rows. So it undoes nothing that came after its arrival. Other conditional deletes and expiry are as before, since they do not say that a written row must stay.

**Test.** `fixed/delete_prefix_erases_a_write_at_its_own_replica.py` and `fixed/delete_of_an_unchanged_row_erases_a_later_write.py`. No scenario uses `unchanged_since`, so the simulator does not cover this.

**Cost.** Such a write waits for the gatherer. Other writes test one flag.

**Left.** The write starts a new row, without the old fields, as if it had come just after the delete.

**Found by** an independent test of the operator's tools.
