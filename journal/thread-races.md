# Races between threads

## The problem

Version one could fold a tide twice. Its increments then counted twice permanently, and `verify` passed.
The fold took the backlog's lock to remove the tides that the snapshot had, released it, and took it
again to copy the rest. A tide reader that was behind the snapshot could add old tides in between.

The simulator could not find this. It has one thread and switches tasks only where they await, and
there was no await between the two holds of the lock. The compactor folds on other threads, and an
embedded replica may run on any runtime, so the whole class of defect was untested.

## Making the damage impossible

The fix is one hold of the lock. But three callers fold tides (the compactor, a replica's local snapshot,
and `export`), and each passed a bare list of SSTs that nothing checked.

Now all three pass a `TideInterval`. It takes a tide's number from the key of its SST, which the
checksums cover, and panics unless that is the next number. `Tree::fold` panics unless the interval
begins exactly where the tree ends. These are `assert!`, so they hold in release builds. A crash is
right here: nothing has been published yet, and the next compactor starts from the manifest.

A replica stores no entry for a tide without rows. So that it cannot skip a tide by calling it empty,
its list of tides asserts that it is given every number, and each entry records where the run of
empty tides before it began.

## Testing

| Option | Verdict |
|---|---|
| A stress test on real threads | What it finds depends on the machine's cores and load, and cannot be replayed. |
| A Cargo feature that swaps the locks | `--all-features` would swap them for every test and for the program. |
| Small models of each place | They test a copy of the logic, and only the places that somebody suspected. |
| **Compile the real source a second time, with Shuttle's locks** | Chosen: `testing/races`. The cost is a second build of two crates, whose lists of dependencies must be kept equal. |

Whole compactors and replicas run there through their public interfaces, each task as one Shuttle
thread, on a virtual clock. The scheduler can stop a thread at any lock for up to a second. The
backlog is also searched exhaustively, and the fetch limiter under 5,000 random schedules.

To learn what this finds, races were put in one at a time:

| Race that was put in | Runs that failed |
|---|---|
| The original fold race, exhaustive search | always |
| The original fold race, whole compactors | 4 of 180 |
| The sweeper reads the manifest before the tree's live files | 2 of 180 |
| The tree releases a new file's name before its runs hold the file | 75 of 180 |
| A read takes its view and its tide number in two holds of the lock | 2 of 120 |
| The local snapshot takes its tides and its header in two holds | 112 of 120 |
| The fetch limiter wakes a waiter before it frees the turn | found, as a deadlock |

The rare ones need more runs than CI makes, which is 12 to 60 for each scenario. After changing code
that uses a lock, run with `RACES_RUNS=1000`.

Two things went wrong at first. Shuttle's threads share one system thread, so Tokio's task-local
values moved between tasks; the replica's second build now has its own. And spawning is a point where
Shuttle switches threads, so a task that spawned while it borrowed from a `watch` channel blocked the
whole run; all threads are now spawned from one that holds no lock.

Limits: threads are switched only at `parking_lot` locks and at awaits. Atomics, Tokio's channels and
the two locks in the `bucket` crate count as single steps, and weak memory ordering is not modelled.

## The review

Every place where state is read under a lock, and used after that lock is released.

| Place | What can happen in between | Verdict |
|---|---|---|
| Backlog: remove folded tides, copy the rest | The tide reader adds folded tides. | **Fixed.** |
| Sweeper: list, read live files, read manifest | A file is published and then leaves the tree. | Safe in this order only. Tested. |
| Tree: set the runs, release the pending files | The sweeper reads the live files. | Safe in this order only. Tested. |
| Epoch: swap, tell the sweeper | The sweeper judges by the older manifest. | Safe: the tree does not change until it is told. |
| Gatherer: readers, join requests, progress | | Safe: one task owns the header builder, and the others send it messages. |
| Status of a compactor | Fields come from different moments. | Harmless. |
| Bucket: read the cached manifest, fetch, store | Another thread stores a newer one. | Safe: an answer is compared with what was known before its request, and the cache keeps the higher generation. |
| Hedging: read the clock, then lock | The time of the last answer went back, so a replica could seem cut off. | **Fixed.** Found by reading. |
| Replica: fetch the manifest, store it for the status | An older answer replaced a newer one. | **Fixed.** Found by reading. |
| Snapshot manager: load a snapshot, then install it | The replica resyncs from a newer one. | Safe: `install` and `extend_back` check again under the lock. |
| Local snapshot: take tides and header, fold | | Safe: one hold, and now asserted. Tested. |
| Local snapshot: a fold fails, and is tried again | Its tides were swept, and failing reads kept resetting the timer that ended the retries. | **Fixed.** Found by the scheduler in 4 of 120 runs; now 0 of 480. |
| Local snapshot: wipe, clear the damage flag | A slow read of the old local snapshot sets the flag again. | Costs one needless download. Left. |
| Pull: stage a large tide, commit it | A read caches a row that lacks this tide. | Safe: the cache takes no rows meanwhile. By reading only. |
| Read: take a view, fetch, catch up | Tides arrive, or the replica resyncs. | Safe: each row carries its tide, and is fetched again if the tides since are unknown. Tested. |
| Read: wait for the session, then answer | The own log is sealed. | Safe: the answer checks the session again. |
| Scan: go on in a newer snapshot; remember a range without rows | Rows change. | Safe: both look at the tides since, under one hold. |
| Scan: wait for the task that skips dead rows | Another scan gives it new work first. | Only a delay, within the deadline. |
| Watch: look for new data, list keys, read rows, reset | Tides arrive or are forgotten. | Safe: rows are read at the bookmark's session or later, and forgotten tides cause a reset. Tested. |
| Write: wait, fetch rows, stamp | The log ends, or a shutdown begins. | Safe: every condition is checked again in the hold that stamps. Tested. |
| Push: look at the log, then cut or seal | A write arrives. | Safe: nothing is stamped once `closing` is set, and the floor is read in the hold that cuts. Tested. |
| `Shared::wait`, the wake-up of the pusher | A notification comes before the wait. | Safe: the first registers before it checks, and the second stores a permit. |
| Fetch limiter: register, check, wait | A turn ends, or a waiter gives up. | Safe. Tested. |
| SST handle: load an index while it is being dropped | Memory is over budget until the next snapshot. | Harmless. |
| Disk cache: look up a page, read it | The page is evicted or not yet written. | A miss. Page numbers are not used twice. |

## The logs and the places

Since a replica's requests [run on several threads by default](serving-threads.md), `log`, `places` and `gatherer` get Shuttle's locks too. The tests' workspace compiled them anyway, so the build is no larger.

- **Every run hung at first.** These crates take locks while they borrow from a `watch` channel, whose own lock is the system's. The tests now have a channel that waits in Shuttle.
- **Then up to a quarter of the runs never ended.** That channel let the scheduler stop a thread at every borrow, and with half of the threads slow, no replica became ready. A borrow is now one step unless another thread waits for it.
- **A quorum took minutes,** since each of Shuttle's steps visits every task that there has been. Its scenario stops threads for 4 s of virtual time, and takes 17 s for 12 seeds.

No race was found, and none was put into these crates to see whether it would be. The locks of `bucket` and `index` still count as single steps.
