# The benchmark on several machines

`bench` runs everything on one machine. With `--fleet` the replicas can be elsewhere, but all load still leaves
one machine, and that stopped the [runs in three sites](three-sites.md) at a third of the peak. So the load and
the checking had to be spread, with no server that runs commands.

[How to run it](../docs/benchmark-machines.md).

## The design

Each machine runs `bench-share`, which is the ordinary benchmark for every N-th replica. `bench-merge` adds up
the records as one run adds up its threads, and makes the same report.

**The shares pass data through the bucket.** The first idea was an agreed start time and no contact at all. It
was dropped on paper, for three reasons:

- A row must be read back after the writes of *all* shares are visible, while the replicas still run. Without
  contact, a share can only wait for some time and hope.
- Judging a row needs every write to it. The merge would have to judge all rows on one machine.
- A session of a trace fails over to a replica on another machine, whose address it must know.

So after each step a share writes one object and waits for those of the others: addresses and settings, a
proposed start, the last saved write of each log, the tides that it saw. The journal of writes and answers
already had 128 shards by row. Each shard goes to one share, which reads those rows back from its own replicas and
judges them with the unchanged checker. Nothing is exchanged while the load runs.

**The clocks.** A visible time starts on the writer's machine and ends on another. Wall clocks would leave an
error that nobody knows. The bucket's round trip is too long to measure it with, and a `Date` header has whole
seconds. So share 0 answers UDP datagrams with its monotonic time, and each share keeps the fastest of 16 answers,
before the load and after it. The error is at most half of that round trip, plus the drift. Between distant sites
the bound is wide, and the real error is half of the difference between the two directions. That was not measured.

The checker used time in one place: a write cannot have seen a tide that its replica showed only later. That bound
is now left out if the write was sent from another machine than its replica's. A wrong clock cannot change a verdict.

**Failovers cross machines.** A session stays with the thread that has its token. In the standard workload, half
of the failovers therefore go to another machine's replica and half come back. They are still 1% of the requests.

## Results

Three 8-core virtual machines, with the store (`--latency cloud`) and the compactors on the first. Packets were up
to 60,000 bytes. The standard runs had 4 million rows, `--hold hot`, twice as many reads as writes, and 30 to 60 measured
seconds. Each row is one run. Times are in ms.

| Run | Writes a second | Visible p50 / p99 | Saved p99 | Answers checked | Busiest machine |
|---|---|---|---|---|---|
| 30 replicas, `bench` on one machine | 3,010 | 473 / 578 | 209 / 283 / 385 | 248,824 | 38% |
| The same in three shares | 3,002 | 465 / 582 | 208 / 285 / 379 | 249,052 | 21% |
| 120 replicas | 11,997 | 483 / 594 | 232 / 285 / 379 | 1,490,386 | 72% |
| 150 replicas | 14,998 | 496 / 618 | 256 / 289 / 381 | 1,555,157 | 81% |
| 90 replicas, `--faults` | 9,005 | 485 / 1,704 | 210 / 285 / 381 | 1,347,643 | 55% |
| A made-up trace: 30 replicas, 100,000 rows, scans, one kill | 2,023 | 465 / 655 | 237 / 354 / 537 | 166,170 | 22% |

In these runs no answer was wrong, no write was lost, and no request to a healthy replica failed. The first two also
agree on the cost, $0.983 and $0.984 a million. Each clock was within 1.5 ms of the first. Spot checks read a write on
any machine and use only one clock: with 120 replicas their median was 434 ms, against 428 ms from the tides.
A record had at most 3 MB, and merging took at most 2.5 s.

## What went wrong

**A lost write was reported only as a wrong answer.** The test for lost writes undoes 16 writes from outside. The run
failed, but with `lost_writes` at 0. A keyed write that is saved in a tide has no place in a log, and the count
took it for unsaved. `bench` had the same mistake, and both are corrected.

**Every share waited about 28 s after the load.** The first guesses were the network and the store, but the whole
exchange took about 1 s. The time went into digests, and each share asked the same replica for one. Now only share 0
compares digests, of replicas on different machines.

**Killing all 40 replicas of one machine left no report.** That run had 120 replicas and 12,000 writes a second. The
machine could open no more connections to the store, and its share gave up after 3 s. A share now keeps trying. In the
second run, the restarted replicas opened 12,800 connections, against about 2,300 before the fault, on a machine with 16,384
ephemeral ports. No answer was wrong and no write was lost. But 168 requests got a 429 after their replicas counted as
healthy again, and the load itself fell behind. So that run failed, and is not a result.

**It was out of the tree for a while.** When the gatherer was wiped together with half of four replicas, a healthy replica
sometimes refused a write that was sent again. That failed `faults_find_their_targets_when_each_share_has_a_compactor`
in 12 of 16 runs. The engine was at fault: a replica now proposes such a write again by itself. The test is unchanged.

## Many shares, for an hour

A second reading, before [the runs with 24 shares](three-sites.md), found what would not have lasted. These figures are
arithmetic, for 24 shares and 52,000 tides:

- **Every share fetched every tide's full vector, and then got those of all others.** That is 6 GB in each share.
  Now three neighbouring shares take each tide in turn, which is 0.75 GB for any number of shares.
- **A share asked for the objects of all others at once.** While they waited, the shares would have sent 4,400 requests
  a second, and large objects would all have shared one 30 s timeout. Now it asks six at a time, and allows 5 minutes.
- **The report looked up every replica for each spot check,** and needed one.

Two things were added. The report has the visible time outside the faults, and a share prints when the load starts, so
that a fault in the network can be timed.

## Open

- A machine with replicas cannot really be lost, since its clients' writes would be unknown to the checker.
  `wipe:share:I/N` kills its replicas, empties their disks and leaves its load running.
- A share needs about 20 s to read back 3,000 cold rows from far away, so a long run can afford only a small sample.
- The report has no request counts or dollars when the bucket is spread over several stores.
