# What a replica caches

## The problem

A replica has 256 MiB and a sixteenth of a core. The database has 400 million rows, the world writes
30,000 times a second, and a miss costs Sydney 300 ms. Any cache of rows goes stale twenty times a
second, and any cache of blocks is thrown away by compaction.

## What is kept, and why

| | Share of `--memory` | Why |
|---|---|---|
| Joined rows, with their metadata | 10% | The only thing that stays valid across both tides and compactions. Each tide is [joined](stalls.md#warm-reads) into the rows that are here, and into no others. |
| Tides since the snapshot, compressed | 22% | A cold read needs them all. They were downloaded anyway. |
| Indexes, then filters, newest run first | 30% | An index saves a round trip. A filter saves only a request that would have run beside the others. |
| Decompressed blocks | 16% | For scans, which open every tide and run. |

**Rows against blocks.** A working set of 2,000 shipments lies in 2,000 different blocks of the
bottom run. As decompressed blocks that is 64 MB, before the upper runs, and each merge would make
some of it cold again. As rows it is 4 MB. This was settled by that arithmetic, and a block-only
cache was not built.

**A block is cached the second time it is asked for.** One read in twenty is of a row picked evenly
from all 400 million, and its block will never be wanted again. Admitting those would fill the memory
of every replica with junk within a few minutes, and write it all to disk too.

**The disk cache is our own hundred lines**, although `foyer` does the job well. The simulator has to
replay a replica exactly, with a disk that is full or corrupt, and a cache with threads and files of
its own would have put that path out of its reach. Ours writes pages through the same seam as the
bucket, and trusts nothing that it reads back.

**Empty ranges.** A table used as a queue has a front of tombstones, which a tiered tree clears
only at its next bottom merge. Merging a key range out of turn would break the rule that a run
covers one span of tides. So the replica remembers the range as empty instead, and each tide cuts
the keys that it touches out of it.

## Fewer GETs for a cold read

At the peak, cold reads cost $0.20 for each million writes, which is 49 GETs a second on each replica.
But a replica makes only 22 cold reads a second (11.1% of its reads, in the 60 s after the warm-up).
Each needs the bottom run, and index loads are under one a second. So over half the GETs go to upper runs,
and filters cannot help: the rows really are there. More than half of the cold reads are of rows in a
working set, and each of those is written about every 15 s.

An upper run is the join of some tides, and the replica downloaded those when they were new. So a
lookup that passes a run's filter now goes to that run's tides, if those that may have the row are in memory.

- **The run's filter is asked first.** Simply staying on an older snapshot would make every cold read ask
  up to 700 filters of tides, and decompress three blocks for their false positives.
- **A row that is in more than 12 of a run's tides is fetched.** A hub is in all of them.
- **History may fill all the memory for tides while it makes up whole runs**, and otherwise half as
  before. That is up to 28 MiB more at `--memory 256MiB`, and about a minute of the peak's tides.
- **Readers of one block share a fetch.** A popular row was fetched once for every read in its first
  round trip.

Six replicas with 200 reads a second each, 20 million rows and 10,600 writes a second, for 90 s from
cold caches. One run each, on a machine that was full:

| | Cold reads a second | Snapshot GETs a second | GETs for each | Cores, all replicas | Median replica |
|---|---|---|---|---|---|
| Before | 197 | 269 | 1.37 | 0.9 | 268 MiB |
| After | 183 | 187 | 1.02 | 1.0 | 287 MiB |

A smaller fleet hides the problem: at 600 writes a second the upper runs are a few blocks, the cache
holds them, and a cold read took 1.29 GETs. At the peak the oldest upper run outgrows the memory for
tides, and arithmetic gives about 1.2 GETs. That has not been measured.

Not built: a lower bottom ratio or a levelled tree rewrites far more for [a tenth of a GET](compaction-policy.md).
Half-sized blocks would save 8% of a cold read's cost and double the indexes. Fetching a row when it
is written would cost a GET for each of the 45% of writes that nobody reads.

## The allocator and the build

At 300 requests a second a replica sleeps between nearly all of them, and wakes with cold caches, so
the profile is flat and the usual hot spots are missing. Three clusters of 50 replicas ran side by
side, one for each variant, so that they shared the same noise. One run each:

| | Cores a replica | Resident |
|---|---|---|
| **mimalloc** | 0.060 | 64 MiB |
| jemalloc | 0.063 | 50 MiB |
| the system's | 0.066 | 46 MiB |

The guess was that mimalloc would lose, since its first load from a free list was the top line of
the profile. It won, probably because it asks for huge pages. In a second such race, on a busier
machine, link-time optimisation took 0.047 cores to 0.043, and telling mimalloc never to return
memory changed nothing. The price of the former is a release build of three minutes instead of one.
