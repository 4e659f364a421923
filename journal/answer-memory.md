# Memory for answers, and watches that keep up or end

The new figures are from a development build, and the old ones from a release build. All are from a
shared 32-core machine with a load average of 15 to 45, so they show sizes and not fine differences.

## The problem

Version one counted an answer only after it had built it, and did not count watches at all. With
`--memory 256MiB`, 200 watches that were never read took 3,580 MiB: each kept 256 decoded rows and 32
encoded events. Concurrent scans each kept their blocks and rows, with no limit but their number.

## One budget, reserved before the work

The size of an answer is not known until it is built. Three ways around that were considered:

- **Reserve the worst case.** That is 128 MiB for a page, so scans would run one at a time.
- **Wait for more memory in the middle.** Reads then hold memory and wait for each other.
- **Reserve a guess, grow without waiting, and start again with twice as much if that fails.** This
  was chosen. Doubling bounds the repeated work, and a read that waits holds nothing.

Memory is reserved after the wait for the session, or forged tokens could hold the budget for free.
The count is kept in a task-local variable, so the code that loads blocks needs no new parameter.

Smallest-first order in one queue was not used: it does not help once slow readers hold everything.
A quarter of the budget is kept for small reservations instead, reservations of up to 32 KiB are not
counted, and slow readers are disconnected after 10 s while others are being refused.

Small used to mean at most 1/64 of the budget. With a budget of 2 MiB or less, that is no more than what is not counted, so nothing
could use the quarter. In the simulator, which has 1 MiB, one slow digest then got a read of 28 rows refused while the
quarter was empty. Up to 1 MiB is now small too, but no more than half of the quarter. The default of 64 MiB behaves as before.

In the first design an answer larger than the budget took the whole general pool. A busy watch always
holds a little of that, so such an answer could never have run. It now takes seven eighths.

| Load | Before | After |
|---|---|---|
| 200 unread watches, 256 rows of 60 KB | 3,580 MiB | 130 MiB |
| Scans of 1,000 rows, all at once | 500 MiB for 2,000; 1,226 timed out | 380 MiB for 8,000; 109 answered, the others 429 |
| 200 cold reads of different rows of 3.8 MB | not measured | 149 MiB |
| 50 cold batches of 200 such rows | not measured | 419 MiB; each got 413 or 429 |

Most of the 380 MiB is connections: 8,000 that had sent nothing took 260 MiB. Beside each of the last
two loads, a client that read single rows and pages of 100 got every answer, within 0.5 s.

The budget counts estimates, not allocations. The one answer that may exceed it can take about twice
its size, so a page of 128 MiB took 340 MiB.

## The watch

Version one read 256 changed rows at a time, one read after another, and tried a failed read again
for ever while it sent heartbeats. So it was slow when far away, stuck when 256 rows were too large
for one read, and looked alive when cut off.

Running many reads at once and sending their results has two faults. They end in any order, and
events must not go back in version. And a client that stops reading leaves all the results in memory.
So the concurrent work only loads the row cache, which has its own limit, and keeps nothing. One small
read at a time then makes the events, from the cache. Each prefetch is a task of its own, because a
future that a blocked connection does not poll would keep its place in the limit on fetches.

| Cold changed rows a second, in Sydney | Before | After |
|---|---|---|
| 2,000 | 693 told a second; 27.8 s behind after 40 s | 0.6 s behind |
| 4,500 | not measured | 4,025 told a second; 5.9 s behind after 40 s, at 0.8 core |

The second line was not looked into. The window allows about 5,000 rows in flight, so the limit on
fetches and the CPU of that build are the suspects.

With 200 watches woken by one tide, the replica once logged that it had been paused: their rows were
cached, so none of them ever waited. Each now yields before every read.

A watch ends when the replica has not pulled for 5 s, when no row could be read for 10 s, or when it is
15 s behind. It ends for lag only just after its bookmark has moved. Otherwise a client that is too slow
for one large tide would resume before that tide for ever.

## A thousand readers of large rows

The report was that 1,000 clients reading rows of 240 KB halved the throughput, and took the replica
to 520 MiB. The runs here are on an 8-core virtual machine: one replica, 600 rows of four registers,
and clients that send their next read at once, also after a 429. One run of 4 to 12 s each. They
showed the loss of throughput, but never more than 293 MiB. So the 520 MiB is not explained for certain.

There were four causes.

1. **A queue made every read start again.** The pools were semaphores, which give each free byte to
   the first waiter. So while anyone waited, no reservation could grow. A cold read reserves its parts,
   fetches them, and then needs room for the value and the JSON. It was dropped at that point, and its
   row had left the row cache before its next turn.
2. **Connections to the store kept their buffers.** `hyper` lets a read buffer grow to about 400 KB, and
   1,000 cold reads open 1,000 connections. No budget counted those buffers. They now have 32 KiB.
3. **Each read of the local snapshot took a thread,** up to Tokio's 512, and each thread has a heap of its
   own. Waking them was the largest part of the serving thread's profile. There are now 16 at most. That
   alone took the peak from 270 to 142 MiB.
4. **Refusals for lack of CPU took the CPU.** See `overload.md`.

The first attempt at the first cause reserved four times the size of the parts before fetching them.
Nothing was fetched twice, but fewer reads fitted in the budget: 1,018 reads a second from the bucket
over HTTP/2, against 1,732 before. It was also one more rule, and was removed.

The order of the queue was changed instead (`memory/pool.rs`). Free memory goes first to reads that
hold some, then to the queue, and then to new reads. The queue stops when a pool is seven eighths
full, which leaves room to grow. A large waiter cannot starve, since no new read overtakes it. With no
queue, nothing has changed.

| Reads a second, and peak memory | Before | After |
|---|---|---|
| From the bucket, 100 clients | not measured | 1,101; 101 MiB |
| The same, 1,000 clients, HTTP/1.1 | 907; 273 MiB | 1,599; 187 MiB |
| The same, HTTP/2 | 1,732; 236 MiB | 1,517; 168 MiB |
| From the local snapshot, 8 clients | 1,831; 113 MiB | 1,691; 126 MiB |
| The same, 1,000 clients, HTTP/1.1 | 1,327; 225 MiB | 1,433; 142 MiB |
| The same, HTTP/2 | 386; 146 MiB | 1,938; 146 MiB |

Such runs vary: with 8 clients, whose path hardly changed, five gave from 1,327 to 1,831. With 1,000
clients a request can still wait for more than a second, and gets 429 then.

## A watch beside writes

On a quiet 8-core virtual machine, with 20 million rows, the scenario `watch` met its target before any
change: the lag was 971 ms at p99 and 1,337 at worst, and no write was refused. But the watch took 70%
of the serving thread. A profile showed no large part to remove: a quarter is the kernel, and a seventh
is decompression, for about one GET for each row. So the misses on a busy machine were probably a
full thread. Watches now get the CPU last (`overload.md`), and these things changed here:

- **A watch's fetches go after all others.** It may have about 5,000 waiting for the 1,536 permits, and a
  write with `if_exists` queued behind them. One limit on the prefetches of all watches was considered.
  Many watches of the same rows would each have taken a share of it, for one and the same fetch.
- **`rows=false`** sends keys and reads no row. It tells a replica's own writes only with their tide,
  because without the row it could not tell whether that tide brings a further change.
- **Less work is repeated.** A batch's version, which lists every log, is encoded once. A batch of cached
  rows starts no prefetch. Watches already shared fetches and cached rows. They do not share encoded
  events, since each reads at a version of its own.

After that, with 60 million rows, the lag was 979 ms at p99 and 1,256 at worst, and no write was
refused. With 1,500 watches of 1,000 changed rows a second, all of 1,000 writes were saved, and no watch
ended in those 10 s. Their lag was not measured.
