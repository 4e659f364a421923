# After a lost tide, a healthy replica refused a write that was waiting

**How it shows.** In `lost-objects` 4583, tide 777 was lost just after it was stored. Seven replicas had read it. The one running replica that had not stayed at tide 776 for 2.7 s, and then resynced from the snapshot.
A write that had waited there for its session token was refused with `not_ready` (L6). Its client sent it to another replica, and it was saved once.

**Cause.** A reader needs about six round trips to show that the slot was filled and to put the copy back. With `snapshot-every` at 1 s, a snapshot covered the slot first, and a covered slot is not put back.
A resync skips tides. So the replica cannot tell whether a delete came while the write waited, and rule W8 refuses the write.

**What was considered.**

| Idea | Why not |
|---|---|
| Stamp the write anyway | It would have seen a delete that its client had not, and could bring the row back. |
| Read a covered tide from its copy | A covered copy may have been swept, and its key filled again by a paused process. |

**Fix.** Rule W8 is gone. The write keeps [the past that it arrived with](../pasts.md), so a resync does not matter to it.

**Test.** `a_write_that_waits_behind_a_lost_tide_is_not_refused` in `testing/sim/tests/scenarios/lost_tides.rs`. Before the fix, the write was refused in 27 of its 40 seeds.

**Found by** the check of the promises.
