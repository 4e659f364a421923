# The undecided end of a log

A backup must have every saved write, and none that never counts. At the end of a log the buckets may not show which is which: an entry in one place of a quorum was either never stored, or saved and then lost once.
[Waiting for the gatherer](quorum-tools.md#a-segment-in-one-place) settles that while one runs. Without one, [exports kept the write](bugs/export_guesses_at_an_undecided_end.md).

| Option | Verdict |
|---|---|
| Keep the write | The database may never show it. |
| Leave it out if all three places answer | One lost object would cost the backup a saved write. |
| Fail | A fleet that is killed under load nearly always leaves such an entry, and that is when a backup is wanted. |
| Take over, and gather a tide | Exact, but the command would be a gatherer, and would stop one that is only slow. |
| **Store the entry where it is missing** | Chosen. The owner's late PUT could do the same, so no rule changes. |

The command writes only if the result depends on it. An undecided tide needs no decision if its segments are all there and hold no proposal, since any other tide would have the same writes.
Nor does a segment that a later one acknowledges, or one with no write in or after it.

It does not write beside a seal, where the log may have ended already. It then fails, as it does if the store refuses the write. `export --skip-corrupt` includes the entry, and marks the result as incomplete.

## One bucket

A standby offers its seal for the copy's key first, and puts the winner in the slot (X3b). So an intact copy has won, and the race that [an earlier note](bugs/export_misses_lost_last_tide.md) describes needs a lost copy too:
the seal wins the copy's key, its standby is paused, the copy is lost, and the old gatherer's tide takes the key and gets no further.
Storing the slot closes that. If the export may only read, it relies on the copy. To fail would fail most exports after a crash amid conditional writes, to guard against one loss and two pauses at the same slot.

## The timers

No timer decides a result. The 10 s of silence only say when the command acts in place of a gatherer, and the waits in `history/gathered.rs` only when it gives up.

## What is left

- `changes` refuses a snapshot that ends within later tides. A tide joins its writes row by row, so the snapshot's own can be subtracted for counters, but not for a register that was set to the same value twice, nor across a delete.
- The commands read one list of places, so they refuse until the snapshot has followed a move.
