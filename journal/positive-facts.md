# After several lost objects, only a positive fact counts

## The problem

Eight tests were expected to fail after several losses. `repair` called lost writes kept, and kept ones lost. `verify` passed a database that had lost a copy.
A strong read succeeded without the writes behind a hole. Each had been patched before, and all had one cause: something was concluded from not having found the contrary.

## Strong reads and retirements

A drain used to list a log only if that was cheap: at most once in 6 s for 300 logs. If LIST failed or was slow, it sent up to 88 probes instead.
[No number of probes is enough](bugs/strong_read_misses_behind_long_hole.md), so one of two promises had to go. A wrong answer is worse than a wait.

A log is now passed only on one of three facts: its floor has reached the drain, a listing has shown its end, or the reader has come to its owner's seal.
That deleted the probes in place of LIST, their pacing on a throttled store, the hasty search, and the 34 probes before each seal.

| Choice | Why |
|---|---|
| A late listing makes a tide ask the owner for a segment | Strong reads then go on without LIST while all replicas run. Unlike a key's home, a log that does not answer is not sealed. |
| An owner's seal has its own value | The first version lacked this, and one SIGTERM during an outage of LIST stopped all expiry. A scenario showed that. |
| Drains overlap | A start waits for a drain too, and would otherwise queue behind a strong read that waits for LIST. |
| Beyond eight logs, a listing waits 20 ms for each, up to 1.3 s | 300 LISTs cost $0.0015. At two drains a second that would be $11 an hour, by calculation. |
| Only a log that says it is steady gets time to raise its floor | The reader's own log has always just pushed, so "pushed lately" would delay each read in an idle fleet by 1.3 s. |
| A listing starts behind the head, and the probes judge the head | One version listed the head too, which needs no probe. But a busy log often fills it meanwhile: three busy replicas took 1,008 ms, against 650. |

### What it costs

From [`experiments/strong_reads`](../experiments/strong_reads/main.rs): 20 reads in US-East, on the simulator's virtual time, with one seed. Each cell is before, and after.
The requests are the gatherer's, for the logs. The first figure was taken before format 4, and the second with it.

| Replicas | Reads | Median, ms | LISTs a read | LISTs/s | GETs/s |
|---|---|---|---|---|---|
| 3, idle | Back to back | 462, 463 | 3, 3 | 6, 6 | 46, 52 |
| 3, busy | Back to back | 595, 650 | 5.5, 3.5 | 9, 5 | 66, 71 |
| 3, idle, LIST hangs | Back to back | 696, 1,619 | 3, 6 | 4, 4 | 381, 37 |
| 30, idle | Back to back | 471, 467 | 30, 30 | 63, 62 | 454, 512 |
| 30, busy | Back to back | 804, 948 | 56, 16 | 75, 17 | 609, 524 |
| 30, idle, LIST hangs | Back to back | 696, 1,631 | 30, 60 | 39, 36 | 884, 369 |
| 300, idle | 2 s apart | 516, 517 | 105, 300 | 41, 118 | 3,262, 3,456 |
| 300, idle | Back to back | 525, 1,306 | 30, 286 | 54, 225 | 3,868, 3,841 |

The last row is the dearest case: $4 an hour in LISTs, where it was $1. The run with 300 busy replicas did not end in ten minutes, so it has no figure.
A scenario shows that 64 busy logs take under one listing each in 4 s of reads.

The larger cost is availability. With a dead replica and no LIST, the tidemark stands still. So strong reads, keyed writes whose home that log is, expiry and the clearing of tombstones all wait.
A hole without a mark raises its alarm only when LIST is back.

## `repair`

Each step used to guess what would become of its slot, in `report_behind_seal`, `report_retired`, `note_mended` and several early returns.
The steps now only record facts in a ledger, and plan again if the log has changed. At the end `verdict.rs` flushes the gatherer and judges each slot: kept, lost, or perhaps lost, which is an error.
That takes 4 s more, and ends the term of a gatherer that stores no tide meanwhile. It is skipped if every log has ended.

- The empty segments needed no new mark. They have no send timing, and every replica's segment has one. So those of earlier repairs are recognised too.
- A gathered slot is often swept before the end. It counts as kept unless a repair may have emptied it, and every repair stores a report first.
- Wrong guess: that one walk over the tides after the flush would do. With a short `keep`, the tide that retires the log is swept by then, and a routine repair said "perhaps". The tides are now read during the flush.
- An owner can put its segment over an empty one. If a tide had that slot by then, nothing shows which it took.

It is not smaller. The special cases were about 90 lines, and the ledger and the verdict are about 330.

## `verify` and the manifest

See [the copies of tides](bugs/verify_overlooks_copy_of_tide.md), [the mark of a reused id](bugs/repair_ignores_mark_of_reused_log_id.md) and [the look before a swap](bugs/standby_swaps_old_manifest.md).

## The mark of a reused id

It was named at first, but then swept with the new log or overwritten by the new owner, and `verify` passed again.
Now whoever would overwrite or retire past another owner's mark first keeps it as an *orphan*, which only `repair --accept-loss` deletes.

| Choice | Why |
|---|---|
| The mark's own key has no nonce | The sweeper judges by key, and no tide keeps a retired log's nonce. It could not tell which mark to keep. |
| The owner's first mark is a create-if-absent, and the gatherer uses the read that it already made | A healthy store gets no further request. |
| The orphan's key has the log, the slot and the nonce | Keeping it twice changes nothing, an id can be reused twice, and damage hides nothing. |

Of 20 seeds each of `faults` and `loss`, 39 have the same trace as before. In the other, a fault sends a first mark twice, and the second PUT now conflicts.
Wrong guess: that a new kind of key changes nothing by itself. In the middle of `ObjectKey` it changed the cache's reads in 2 seeds of 8, so it comes last.

The rule errs towards naming a loss. If the old owner outlives the lost tides and stores its first mark after the new owner's, it keeps the new owner's as an orphan too.

## What no rule fixes

**Lost segments that nothing vouches for.** If a segment and its carrier are lost, and no later segment or mark says that they were stored, the bucket is
[that of a replica which died before it stored them](bugs/last_segment_is_lost_with_its_carrier.md). A strong read must succeed there.
A running owner could be asked every time, but only a timeout tells it from a dead one. Each strong read would then take as long as it does without LIST, and would seal every paused replica's log.

**A short rollback.** A process learns of one only by asking for an object that it took. Whatever a compactor checks, the rollback can come just after that and before its swap.
The new snapshot then covers the missing tides and segments, and to every replica the bucket looks as after a sweep and the loss of one file with its twin. There they must go on, since they may hold the only copy of those rows.
That file raises an alarm and fails `verify`. What the rollback took is gone in any case.
