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

A standby offers its seal for the copy's key first, and puts the winner in the slot (X3b). So an intact copy has won, but it is the only object with that tide's verdicts. Storing the slot makes a second one.

An export that may only read at first relied on the copy, in the belief that it took one loss and two pauses to go wrong. [An independent test](bugs/read_only_export_trusts_a_copy.md) needed only a crash, and the loss of the copy before the next gatherer starts.
So such an export fails, as in a quorum. That affects most read-only exports after a crash amid keyed or conditional writes, until a gatherer runs.

## The timers

No timer decides a result. The 10 s of silence only say when the command acts in place of a gatherer, and the waits in `history/gathered.rs` only when it gives up.

## What is left

- `changes` refuses a snapshot that ends within later tides. A tide joins its writes row by row, so the snapshot's own can be subtracted for counters, but not for a register that was set to the same value twice, nor across a delete.
- The commands read one list of places, so they refuse until the snapshot has followed a move.
