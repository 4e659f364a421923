# A write that a delete overruled was not reported, if its replica had been busy

**How it showed.** In the script `overruled_write_is_not_reported`, where 40,000 operations come between the write and the delete.

**The cause.** A replica kept its writes whole until the tidemark had passed them, but only up to 8 MiB.

**The fix.** It now drops a write once a tide includes it, and keeps about 56 bytes for each operation: a hash of the row's key, and the write's place in the log.
The size of keys and values no longer matters.

That record has a limit too, since a log that waits for `repair` holds the tidemark back for any time. It is a tenth of `--memory` and at least 32 MiB, or 600,000 operations.
Beyond that the oldest go into a Bloom filter (`own_log/summary.rs`), which never misses a write. Its log line names a range of segments, and says `at_most`.
It can count too many: a write just before the delete's `seen`, a write that two deletes overrule, or, beyond about four million summarized operations, a row that was not written.
An exact count in bounded memory would mean refusing writes, so one lost segment would in time stop every busy replica.

**The tests** are the scenario `an_overruled_write_is_counted_although_its_replica_has_been_busy_since`,
and `overruled_writes_are_reported_although_more_have_come_since_than_memory_holds` of the own log.

**The cost.** One more insertion into a tree for each operation, and up to 32 MiB in place of 8, and half as much again for the filter. Neither was measured.

**Found by** the independent review of `cd17eb4`.

## The replica stops before it sees the delete

Only the writer's replica counted, from its memory. A tide has joined rows, so no other replica can count. Two designs were considered at first.

| Design | What it lacks |
|---|---|
| The gatherer counts | It needs every write and delete above the tidemark, so each takeover would have to read all those segments again, and some are swept by then. |
| A restarted replica reads its former log again | It cannot know which were counted already, and a replica that never returns counts nothing. |

If only the gatherer counted, a takeover would lose counts that the writer keeps today. With both, the case only shrinks to the loss of both processes, as in that of a region.
A whole fix needs the count in the tides' headers, segments that stay until the tidemark has passed them, and a new gatherer that reads them again.

**Both count now.** The gatherer [remembers each write](../../crates/gatherer/src/overruled.rs) until its log's floor shows that the replica has nothing left to report. When it retires a log, it logs and counts what the last floor does not cover, and goes on with later deletes.
A tide also [lists the operations that its own deletes overrule](changes_omits_ranked_writes_that_lost_within_a_tide.md). So `changes --lost` has a trace of every overruled write, whichever processes have stopped.

**The tests** are the script `overruled_write_of_a_killed_replica_is_not_reported`, and those of that module.

**The cost.** The gatherer hashes each write's rows once more, and keeps up to 16 MiB for writes and as much for deletes. A write that its replica reported after its last segment is reported twice.

## Open: the gatherer cannot tell either

The log and the count still miss a write if the gatherer is also replaced before the log is retired, if the replica reloads the snapshot, or beyond that memory.
Keeping the segments until the tidemark has passed them was not tried: one dead replica would then stop the sweeping of every log.

`an_overruled_write_is_counted_although_its_replica_restarts_before_it_sees_the_delete` asks for a replica's count within 10 s, and is still expected to fail.
