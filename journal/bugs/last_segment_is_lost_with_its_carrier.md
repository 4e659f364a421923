# Open: a log's last segment is lost together with its carrier

**How it shows.** A replica saves a write and dies. Before a tide has the write, the store loses its segment and the next one, which carries it. The log is sealed before them, and the saved write is gone with no alarm (B2).
A replica that is still running stores both again. One that was only paused raises an alarm.

**Why no fix is possible.** The write was in those two objects and in the replica's memory, and all three are gone. Nor can the loss be noticed: a replica that died just before the two PUTs leaves exactly the same bucket.
There the log must be allowed to end, or every crash of a replica would stop strong reads until an operator came.

A third object before each answer would only move the limit from two losses to three, and cost every write more. [The second](lost_last_segment_is_silent.md) was added so that no single loss costs a write.

**Test.** `a_saved_write_survives_the_loss_of_a_dead_owners_last_segment_and_its_carrier` in `testing/sim/tests/scenarios/lost_segments.rs` is expected to fail.

**Found by** the check of the promises.

## A strong read while the replica is paused

If the replica is only paused, a strong read misses the write until it resumes. The script `strong_read_misses_a_live_replicas_lost_write` is expected to fail.
Every running process sees the same as if that replica had died without writing. So the read could only wait for a segment from every owner. Each death would then fail all strong reads until `retire-after`,
and a pause that is longer than that would give the same wrong answer.
