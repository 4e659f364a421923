# A paused replica saved into an emptied former home

**How it showed.** A segment that was on its way during the move was stored after the emptying, and the write was called saved.

**Cause.** Only the seals stopped it.

**Fix.** A write that has waited long enough to look for a report of `repair` also reads the manifest before it is called saved.

**Tests.** [The script](../../testing/known-bugs/fixed/paused_replica_saves_into_an_emptied_former_home.py).

**Cost.** One conditional GET, which all waiting writes share. A write that waits for under 12 s is not covered by that rule, so the manual still says to keep the old home until every process has restarted.

**Found by** a reading of the code for shared causes.
