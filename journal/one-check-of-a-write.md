# One check of a write, against the start of its call

**The problem.** [The rule for delayed writes](delayed-writes.md) ran at the arrival, on some of a write's rows, against some kinds of delete, and with the date of the attempt.
Independent tests went round each of those limits. The simulator had missed them: its oracle asked only whether a refusal had a cause, and no write of its load was late in every attempt.

**The rule.** The check runs in the step that stamps the write, on every row that it names, against every kind of delete. The libraries date all keys of a call by its start.
The random runs of the kind `delayed` hold whole writes for up to 7 s, and the oracle checks each saved write with a dated key, in every kind of run.

| Option | Why not |
|---|---|
| A second check after the strong pull | The next path would go round both. |
| Refuse for every delete that the replica has, whether or not the write has seen it | A write that only waits at its replica is promised to be concurrent with such a delete, and to survive a checked one. |
| Drop a late delete of a row that is deleted already, and report it saved | A client's clock would change what a saved write does. |
| A new date in the key, and the call's start in a header | The fast path would stay open for retries. But a key that is sent again from another process would lose the start, and earlier replicas would ignore it. |

**The 2 s stay.** One of them is only the rounding of `BORN`. A finer time needs a new form of key, since earlier replicas reject a fraction, and `NAME` belongs to the client. It would halve the window, and not close it.

## Tides that memory lacks

Old dates are now common after any outage, so a replica that has just started must be able to judge them. It searches the tides that `keep` has left in the bucket, newest first, until it reaches the key's time.
This was rejected earlier, because each write would read hundreds of tides. Now a tide is fetched once for all writes, at most 32 at a time, and one at a time while the store throttles. A summary is cached, so an attempt that runs out of time leaves less for the next.
A replica whose list reaches back far enough fetches nothing.

`unchanged_since` and `not_deleted_since` use the same search. The lists in the manifests of earlier releases lack the checked deletes, so `not_deleted_since` trusts only the part of the list that its own process has made.

## What a read has shown

A read shows its replica's saved writes before a tide has them. So two reads with one `version.tide` can differ in a row, and the number cannot say which of them a condition means.

| Option | Why not |
|---|---|
| A read waits until a tide has the writes that it shows | Every read of a busy row would wait for the gatherer. |
| Take the segment in the write's session token as shown | The token may be from a later call at the same tide. A delete could then erase a write that its read had not shown. |
| Tell the shown writes by their origins in the tide | Increments have none. |
| **The condition carries the whole version** | Chosen. The replica fetches the shown segments, gathers them as the tide did, and compares the row's deltas. |

None of the costs here was timed on a release build.
