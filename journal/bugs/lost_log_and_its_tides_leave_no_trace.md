# A log that is lost with all tides since its admission leaves no trace (open)

**How it shows.** `losses/lost_log_and_its_tides_leave_no_trace.py`.

**Cause.** The log's segments, and every tide and copy that names it, are gone. Its join request was deleted at the admission, and every process is dead.

**Why no reader can notice.** The bucket is that of a fleet which died just before the admission. A mailbox may still have the replica's nonce, but it has that too if the replica died while it waited. An alarm would be false after every such crash.

**Why no further object was added.** A mark for each admission would show this loss, unless it were lost as well. It would be a fifth object beside four that are already gone, and every join would wait for it.
A loss of everything since some moment is a rollback, which only a process or a disk that outlives it can show.

**Found by** a review of the documented limits, which gave each a script.
