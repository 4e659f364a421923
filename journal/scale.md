# The gatherer and the compactor at 1,000 logs and at 300,000 writes a second

## The problem

Several constants were chosen for 300 replicas and 30,000 writes a second.

- 1,200 probes in flight over a round trip of 80 ms are 15,000 probes a second. With 1,000 logs the
  gatherer stayed at 14,700, and fell further behind for as long as the load lasted.
- A tide's size was the bytes of its operations, about five times what is stored. At 300,000 writes a
  second every tide was therefore "large". Far replicas sent no second GET, and encoding shared the
  low-priority threads with merges. The caps on one tide and on the bytes in flight came next.
- One thread folded, every 10 s. A fold that took over 5 s was published at the following tick. The
  snapshot was then 20 s old, which is about three times the tides that a replica keeps in memory.

## How it was measured

On one 8-core virtual machine, with 8 million rows. Six real replicas served 600 writes and 1,200 reads
a second, and their answers were checked. One further process joined as all the other logs, and pushed real
segments of the standard workload, with library keys, to another table. Each figure is one run of 30 s
after 20 s of warm-up. Two far replicas give a better p99 than hundreds would.

| Logs / writes a second | Store | Visible p99, ms: before | After | After, with tides in columns |
|---|---|--:|--:|--:|
| 300 / 30,000 | `cloud` | 557 | 557 | 545 |
| 1,000 / 30,000 | `standard` | 99,090 | 700 (2 million rows) | 598 |
| 1,000 / 30,000 | `cloud` | | | 639 |
| 36 / 300,000 | `cloud` | 733 | 676; 901 with full cores and 2 million rows | 770 (60 s); 717 with an application's keys |

| At 300,000 writes a second | Before | After | After, with tides in columns |
|---|--:|--:|--:|
| Age of the snapshot, s (two samples) | 11 and 19 | 1.2 and 1.7 | 3.8 and 4.3 |
| Compactor processes, cores | 2.4 | 3.2 | 3.8 (60 s) |

The younger snapshot costs more merging: write amplification was 3.2 over that minute. At 300 logs and
30,000 writes a second the compactors used 1.0 core before and after.

Two runs gave no result. With 1,000 logs at 300,000 writes a second, the process that stood in for the
logs could not push its segments. With 30 real replicas at that rate, all eight cores were full: the p99 was
5.3 s, writes were refused, and the snapshot was 10 s old, because folds have a low priority.

## Decisions

**Limits follow the logs.** The gatherer may have four probes in flight for each log, and at least
1,200. The pool's burst of connections is a fixed 6,144, since the probes limit its use. The sweeper sends
one more bulk delete at once for each 25 logs. That last number is arithmetic: the local store deletes much faster
than S3. The listing of join requests needed no change. It takes 2,000 at a time, and 994 that came within a second were admitted.

**One estimate of a tide's stored size serves all its limits.** An operation counts as its bytes beyond
the first 32, and as at least 6. Keys and field names compress well in a sorted tide, and long values may
not. A large write therefore counts as it did before. The alternatives were not built:

- Higher limits would let megabytes of values that do not compress be downloaded several times.
- The compression of the last tides is a wrong guide exactly when the traffic changes.
- The exact size is known only after encoding, but the warning must be in the tide before.

**A tide may take 4 MiB for each 50 ms of its gap,** up to a gap of 320 ms, and the bytes in flight follow that.
A longer gap saves the cost of each tide, and not of each byte. With a fixed 4 MiB, a gap that was stretched to 200 ms
gathered 21 MB a second, and [a backlog grew](workloads.md).

**Tides are encoded on threads of their own, a large one in [up to four key ranges](../crates/bucket/src/format/tide_encoder.rs)**
and its receipts. The ranges depend only on the writes, so `repair` makes the same bytes. The blocks of the ranges are joined
without being compressed again. In the first version each range looked at every operation to find its own. That seemed cheap,
but few of them are in the processor's cache, and finding and sorting took 29% of the gatherer's CPU. Now one pass sorts the writes into ranges.

These runs had the stand-in for most logs, six real replicas, 2 million rows and `cloud`, and lasted 40 s after 15 s of warm-up.
The stand-in spread its writes over 400 million keys or more. The real replicas had a low priority, except where stated.

| Logs / writes a second | Encoding p50 / p99, ms | Visible p50 / p99 | Compactors' cores | Cores busy, of 8 |
|---|--:|--:|--:|--:|
| 42 / 300,000, in one range | 82 / 236 | 901 / 2,048 | 4.4 | 7.4 |
| The same, in four | 52 / 171 | 795 / 2,605 | 4.6 | 7.3 |
| The same, replicas at the usual priority | 40 / 166 | 672 / 1,004 | 4.6 | 7.2 |
| 42 / 200,000, replicas at the usual priority | 28 / 69 | 541 / 651 | 3.4 | 6.0 |
| 300 / 30,000 of 1 KB (first version) | 13 / 33 | 618 / 999 | 2.2 | 5.8 |
| The same, `--tide-gap 200ms` | 35 / 99 | 885 / 3,686 | 2.2 | 5.9 |

In all of them every write was gathered, and nothing failed. At 300,000 writes a second the machine was full, so the
ranges had to wait for cores, and these runs do not show the 15 ms that we had estimated. In three samples of each run, 67 to 152 tides
waited to be folded, which is 3 to 8 s. In two of the three runs the last sample was the highest, so a longer run is needed
to show that folding keeps up. With writes of 1 KB it was under 3 s.

**A tick comes early once 12 MiB of tides wait,** and every fold is published when it ends, but a second
or more after the last manifest. The fold runs in up to three key ranges, taken from the index of its largest tide. A
replica reads the manifest after each 6 MiB of tides, as well as by the clock. A shorter fixed interval
would make every small fleet pay for more manifests and merges. At first the early fold left the tick where it
was, which made a second, tiny fold just after it.

## 1,000 real replicas

The [runs in three sites](three-sites.md#the-whole-peak) had measured their store more than the engine. So these runs have one site, packets of
60,000 bytes, and the store's simulated delay. The results are on [the performance page](past-runs.md#more-replicas-and-more-writes).
The engine was `40a9124`. The virtual machines had 8 cores, and the ten stores 4. Their traffic went through software tunnels, and their speed varied:
the host took up to 3 cores from some. All used CUBIC.

| Where the delay could be | Outcome |
|---|---|
| In the stores behind the caches | Not built. A cached tide would have had no delay. |
| In nginx | Not built. It would have been a second copy of the `cloud` profile. |
| **In a `tidemark store` on each machine, before the caches** | Built: `--upstream`. It keeps no objects. |

The real trip to the stores, of a few milliseconds, comes on top under `standard`. To check the arrangement, 99 replicas ran on three machines, on `cloud`, with 2 million
rows and 9,900 writes a second. Visible time was 477 / 582 ms, and saved p99 211 / 285 / 381. [With one plain store](spread-benchmark.md#results), 120 replicas had had 483 / 594 and 232 / 285 / 379.

**At first nginx was the only cache, and it leaked again.** A request that has waited 8 ms for another's fetch goes to the store itself.

| 1,000 replicas on 30 machines | Visible p50 / p99 | Also |
|---|---|---|
| 30,000 writes a second, `cloud` | 610 / 877 | Nothing failed |
| The same, `standard` | 573 / 958 | Nothing failed |
| 300,000, `cloud` | No report | Requests failed from the 20th second of the warm-up, and nearly all writes by the 50th. The run was stopped. |

In the last, at half of the load, the stores sent 720 MB a second, where one copy of each tide for each machine is about 90. One store sent over half of that. The replicas' machines were then
72 to 92% busy too, so both were changed for the next run: 45 machines, and a cache in the delaying store that fetches a tide once. It shares a 404 only with requests that came
before its fetch was sent. In no later run did a store's machine average over half busy, and the load always kept up.

### Why 126 replicas had collapsed

The same load on this store had a p99 of 643 ms and no failure, so the engine carries it. The earlier store had fronts with the same leak, and slower links.
That is the likely cause. It is not proved, since that setting was not run again. What remains the engine's fault is that it does not recover while its store or its machines are full.

### Far replicas queued for their connections

On `standard` the median moved between 510 and 640 ms, with no machine busy. The records have the time at which each replica showed each tide. Of the 333 in
Sydney, about ten at any time were falling behind the others by 1 ms with each tide, up to about 140 ms, and then jumping back.

That is what a queue does when three connections each need 303 ms for a tide, and a tide comes every 100 ms. A request waits up to half a round trip for a connection with a
[wide window](connections.md), and warm-ups should have supplied a fourth. But that takes two or three warm-ups in a row. Once the budget is used up they come singly,
and the window shrinks again in between. This was worked out from the code, and the pool's counters were not read.

Now a connection's first warm-up is sent only if the budget has three. The budget is the same. In one run of each, the drift was gone, and the median fell from 606 to 532 ms on
`standard` and from 586 to 545 on `cloud`. The p99 went from 872 to 848, and from 766 to 692. The change was not run at 300,000 writes a second.

On `harsh`, which needs warm-ups most, it made no difference. With 30 replicas, 2 million rows and 30,000 writes a second, on three machines, the p99 was
668, 688 and 643 ms before, and 639, 672 and 692 after.

**`standard` still misses 800 ms.** A few replicas are still one gap late, for up to about 2 s. And six seconds had a p99 over 800. The worst came while the gatherer's machine was at its
busiest and waited for its host, but the cause was not established. A shorter `--tide-gap` than the 100 ms of this fleet was not tried.

### Both together

With 1,000 replicas at 300,000 writes a second, the median was 922 ms, against 516 with 126 replicas. Tides are twice as far apart and so twice as large, and the announced spread of their PUTs stayed at
its limit of 120 ms. The gatherer's machine was 88% busy, of which 2 cores went to the delaying store, nginx and the tunnel. So a part of that time is the benchmark's.

A third of the downloads of tides were repeats: second GETs and warm-ups. Without them a million writes would cost about $0.60 and not $0.74, which still misses $0.50.

## The next bottleneck

- The gatherer remembers 0.8 to 1.6 million touched rows, which is a few seconds at 300,000 writes a
  second. It drops a proposal from a replica that is further behind, and the replica proposes again.
- Merges into a bottom run of hundreds of millions of rows were not measured at this rate.
