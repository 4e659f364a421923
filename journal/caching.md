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

**Barren stretches.** A table used as a queue has a front of tombstones, which a tiered tree clears
only at its next bottom merge. Merging a key range out of turn would break the rule that a run
covers one span of tides. So the replica remembers the stretch as empty instead, and each tide cuts
the keys that it touches out of it.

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
