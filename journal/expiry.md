# Expiry

## The problem

Purging by hand takes a check and then a delete. That destroyed 73 of 73 shipments that were reopened
between the two.

## Options

- **Hide due rows when they are read.** A concurrent extension then brings a row back. Dropping such
  rows in a merge changes what a read returns. Both fail in the model.
- **A real delete, as a [proposal](keyed-writes.md) guarded by its row.** This was built. The reaper first
  waits for the tidemark, so that every extension from before the deadline is gathered.

## Finding due rows

The manifest has each file's earliest deadline, and the reaper reads one file at a time, without the other
layers. That finds every due row, because its deadline lies in some file. It also finds rows that were
extended since, which one more read sorts out. A file never changes, so the reaper remembers its next
deadline, and does not read it again before then. The file that is longest overdue goes first.

The scan runs at 8 MiB/s and not the planned 4, at which a snapshot of 30 GB would take two hours.

## What went wrong

- **The reaper gave its machine a second vote for the clock.** With one replica, a compactor whose clock
  was years ahead would have had a majority, and deleted every row with a deadline. The reaper now reports
  no time. This was found by reading, and has a story.
- **It gave up for good** if its first read of the manifest was garbled. Two of the first 800 storms
  found rows that never expired. It now tries again.
- **It left its log's seal behind** when it lost the epoch and could not finish within 4 s. Two more
  storms found that. It now goes on for as long as its process does.
- **One busy row stopped all expiry.** The delete of a row that every tide touches is dropped each time.
  The reaper tried for 15 s and then abandoned the file, so 10,000 other rows in it stayed. And if the
  writer also set the old deadline again, each fold made a new file that was longest overdue, and went
  before every other file. There were two faults: work on one row had no bound, and the order of files was
  not fair. Now a row gets two attempts in a visit, and a pass visits each file that was due at its start.
  A failed visit is logged as a warning.

  A list of the rows to try again would save scanning their file in each pass. It was left out, because
  it needs a limit, and then a second way for the rows beyond that limit.
- **`_expires: 86400` deleted its row at once**, as did 0 and -1, while milliseconds or a string never did.
  A write now takes only a number from 10^9 to 10^11 - 1, and the reaper ignores any other. An import keeps
  such values and counts them. It does so for plain JSON Lines too, or the export of a restored database
  could not be imported.

## Measurements

With three replicas and 400,000 rows, of which 20,000 fell due together, all were gone 36 s after the
deadline (a debug build, on a busy machine). A million rows among 400 million were **not measured**, and
nor was the effect on visible p99. At 8 MiB/s the scan of 30 GB takes an hour, if the deletes keep up.

| Planted bug | Storms that fail, of 150 | Caught by |
|---|--:|---|
| `reap_at_once` | 2 | The story of an extension that reaches the bucket late |
| `reap_by_new_clock` | 2 | The story of a tidemark that moves while an extension is late |
| `reap_then_stamp` | 1 | Expiry |
| `reap_plain_delete` | 7 | Expiry, and the story of a reaper that wakes with its delete |

The storms catch these rarely, and any change to the code reshuffles them. `reap_by_new_clock` later
escaped them all, and so got its story. `reap_then_stamp` has none yet.
