# A log that was lost with all tides since its admission left no trace

**Found by** a review of the documented limits, which gave each a script.

**How it showed.** New processes gave the log's id out again. Its saved writes were gone, and `verify` passed.

**Cause.** Every object that named the log was gone, and only a log with a long backlog had a mark.

**Fix.** Every log is marked just after its first saved write. `verify` and the id's next owner already report such a mark. An earlier entry rejected a mark because every join would wait for it, but nothing needs to wait.
The writes cannot be brought back.

**Tests.** `fixed/lost_log_and_its_tides_leave_no_trace.py` and `the_loss_of_a_dead_owners_first_write_raises_an_alarm`.

**Cost.** One PUT and one small object for each log that has writes.

**Left.** The replica may die before that PUT, and a quorum has no marks. If the mark is lost too, the bucket is one that was rolled back.
