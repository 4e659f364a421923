# Two stalls, a slow start, and slow warm reads

## What was seen

The first half hour at full scale (`c0229b1`) had two stalls of 3 to 5 s that no fault explained. Its
300 replicas took up to 15 s to start, where earlier runs had taken 2. Its warm reads had a p99 of
20 ms against a target of 10. These looked like four problems.

## Fresh memory

The guess for the slow start was the three connection pools, which had been added in between. It was
wrong. A profile of a mass start had **over 90% of the machine in one kernel function, zeroing pages**.
The machine is virtual, and its host backs memory only on first touch and takes it back when it is
freed. That costs about 9 ms of a core for each fresh MiB. The quick starts had followed other runs,
whose memory was still backed.

The same figure explains the stall at 1,067 s. In those three seconds the median replica grew by
17 MiB, as it fetched the filters of a large merge before letting go of the old ones. Over 300
replicas that is 5 GiB to download, and 46 core-seconds to zero. The stall at 37 s came while every
replica was growing by 3 MiB a second, which is eight cores. Its trigger was not found.

A bare machine would pay less for the pages. But 300 replicas would still ask a real store for 5 GiB
at the same moment, and a replica should not hold memory for nothing. So:

- **Filters trickle in**, at 1 MB a second, and after the move to the new snapshot, so that they take
  the old ones' memory. Until a filter has come, a cold read makes one more GET beside its others.
  Indexes, and the first 512 KiB of filters, still come at once.
- **Blocks of replaced SSTs are freed.** The block cache filled its 41 MiB within a minute, nearly
  all with blocks of tides and young runs that no read would ever want again.

## Warm reads

With 60 replicas on 8 cores that are half busy, the warm p99 is 2.2 ms. At three quarters it is 5 to
10 ms. So it is queueing for a core, and the remedies are to wake fewer replicas at once or to use
less CPU.

**Staggering did not help.** Idle time, plotted against the phase of the tide, has two troughs, where
a region's hundred replicas all get the tide. Near replicas could fetch it later without delaying the
last one. One run of 300 replicas changed the stagger every 10 s. The figures are the range of single
seconds, in ms:

| Stagger: near / far | Warm read p99 | Visible p50 |
|---|---|---|
| none | 12 to 19 | about 510 |
| up to 75 / none | 12 to 24 | about 510 |
| up to 75 / 25 | 12 to 22 | about 540 |
| up to 80 / 80 | 10 to 20 | about 580 |

The machine had 27 of its 32 cores busy, and the troughs were a small part of that. The code is in
`8d7072a`, and was removed.

**Joining later did.** The hundred hub rows change in nearly every tide, and each replica joined 900
deltas a second into them in order to answer 20 reads. Deltas are now set aside, and joined in a
batch when the row is read or 2 KiB are waiting.

Differences of a few percent drown in the noise between runs. So the variants ran *in one fleet*, 36
to 39 replicas each, under the full load. These are seconds 70 to 105 of one run:

| | Milliseconds of CPU a second | Resident, MiB |
|---|---|---|
| Before (`a7da8dc`) | 67.4 | 197 |
| **With the three changes above** | 62.3 | 150 |
| and mimalloc without huge pages | 66.8 | 126 |
| and mimalloc never returning memory | 61.7 | 157 |
| and jemalloc | 67.5 | 119 |
| and jemalloc with huge pages, never returning memory | 62.8 | 151 |
| and the system's allocator with huge pages | 68.3 | 117 |

So mimalloc stays, and its lead is its huge pages. They make it the dearer one only while memory is
growing: 71 against 64 ms in the first half minute.

## What is left

The profile is flat. Of 19 cores of replicas, about 10 answer requests (a third of that in the
kernel), 5 fetch and apply tides, and 3 serve cold reads. A replica sleeps between nearly all of its
requests, so each starts with cold caches and costs five times what it would in a loop.

Not applying tides until a read needs them was worked out on paper and dropped. A tide's few blocks
all hold hub rows, so each would be decompressed anyway, and several times.
