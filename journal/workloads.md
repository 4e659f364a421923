# Four workloads from published studies

The standard workload has small updates to a few thousand rows for each replica. Code that is tuned on it
alone may be slow on anything else. So `tidemark-lab trace NAME DIR` writes four other loads, which
`bench --trace` replays and checks. `scripts/scenarios NAME` does both.

The target for each is a visible p99 of 1,000 ms and no failure, with 300 replicas at the peak's rates, on
`cloud`, starting cold. **That size has not been run.** Of the smaller runs below, only `cache` met the
target in all. `results` never met it.

## The workloads

| Name | Source | Published | Chosen here |
|---|---|---|---|
| `social` | Armstrong et al., *LinkBench*, SIGMOD 2013; its file `FBWorkload.properties` | Ten kinds of request and their shares: half are scans of a node's links. Zipf exponents of 0.61 to 0.8. Payloads of 128 and 8 bytes (medians there, means here). | About four links a node, by a Pareto distribution. One type of link. Pages of 50. |
| `cache` | Yang, Yue and Rashmi, *A large scale analysis of hundreds of in-memory cache clusters at Twitter*, OSDI 2020; cluster 14 in `stat/2020Mar.md` of its traces | 65% gets, 22% deletes, 13% sets. Keys of 96 bytes, values of 414. Zipf exponent 1.30. | All three favour the same keys, so one row gets a quarter of all writes. |
| `results` | The same; cluster 12 | Keys of 44 bytes, values of 1,030. 81% of keys are used once. | Every write is a new key. The other keys are read 10 s later on average. The real cluster has four writes for each read, and expires its keys after 300 s. |
| `jobs` | Shahrad et al., *Serverless in the Wild*, USENIX ATC 2020 | 18.6% of applications make 99.6% of invocations. Running times are lognormal (−0.38, 2.36). 2% come from timers. | The tables: a queue row is inserted, and deleted when the job ends. Half of the reads scan a queue. All timers fire in one second of the minute. The study's times are averages of functions, used here for single jobs. |

The figures of the first three were checked against the authors' files, and those of `jobs` against
quotations of the paper and a summary of it. These are models of the studies, and not the recorded traces.

For all four, these are chosen too: two reads for each write, as at the peak; Poisson arrivals; lognormal
sizes; values that compress to five eighths; and any request may go to any replica. The last makes
far more reads cold than in the standard workload.

## Measurements

Each is a single run of 60 s on an 8-core virtual machine, at `fbd3a63`, built without link-time
optimisation. It has 2 million rows, `cloud`, keyed writes, `--hold hot --memory 256MiB --disk 64MiB`, and no
warm-up. Times are in ms. No run had a wrong answer or a lost write. "Later" is the worst second's
visible p99 after the first three seconds.

With 30 replicas, each at its share of 100 writes and 200 reads a second:

| | Visible p50 / p99 | Later | Failed | Cold reads | Warm read p99 | A replica's cores | $ per million writes |
|---|---|---|---|---|---|---|---|
| Standard | 465 / 573 | 586 | 0 | 19% | 3.4 | 0.074 | 1.00 |
| `social` | 475 / 606 | 647 | 0 | 52% | 38 | 0.167 | 1.48 |
| `cache` | 467 / 578 | 598 | 0 | 15% | 2.7 | 0.065 | 1.07 |
| `results` | 473 / **1,163** | 602 | 0 | 87% | 3.8 | 0.121 | 2.61 |
| `jobs` | 485 / 733 | 709 | 0 | 10% | 27 | 0.169 | 1.00 |

With 48 replicas at their share, three of the four fill the machine:

| | Visible p50 / p99 | Failed | Cores busy, of 8 |
|---|---|---|---|
| `social` | 852 / **1,434** | **6,967 reads** got 429 | 8.0 |
| `cache` | 471 / 631 | 0 | 4.4 |
| `results` | 528 / **1,393** | 0 | 7.6 |
| `jobs` | 766 / **1,237** | **381 reads** got 429 | 7.8 |

Those runs have a tenth or a sixth of the peak's tides. With all 30,000 writes a second on 12 replicas, a
replica gets tides of the full size and its 200 reads, but also 25 times its share of the writes:

| | Visible p50 / p99 | Failed | A replica downloads | Cores busy, of 8 |
|---|---|---|---|---|
| `social` | 524 / **1,163** | 0 | 4.2 MiB/s | 7.0 |
| `cache` | 471 / 958 | 0 | 1.9 MiB/s | 4.1 |
| `results` | 672 / **5,669** | **1 read** | 31.8 MiB/s | 7.2 |
| `jobs` | 934 / **2,425** | **100,610 writes and 8,331 reads** got 429; every write was saved later | 6.2 MiB/s | 7.5 |

## What limits them

### A scan searches every tide since the snapshot

Filters help only reads of one row. A scan opens a cursor on each tide, and at a gap of 50 ms there are a
few hundred. It must decode one block of each, unless the block cache has it. With large tides the
blocks no longer fit in that cache, which has 16% of `--memory` and counts a block at its decompressed size.

To measure this apart from writing, nine replicas took 30,000 writes a second for 45 s, and three others took
only 200 reads a second each. The cores are those of one reader, under the profiler, from about 17 s on.

| | Reader's cores | Warm read p99 | Failed reads |
|---|---|---|---|
| `social` | 0.46 | 46 | 0 |
| `social`, leaving out tides | 0.33 | 32 | 0 |
| `jobs` | 0.62 | 893 | 227 |
| `jobs`, leaving out tides | 0.70 | 455 | 0 |
| `jobs`, `--memory 1GiB` | 0.29 | 11 | 0 |

The target for a replica is 0.045 core. In `jobs` the top of the profile is zstd, `columns::decode` and
checksums. In `social` it is comparing keys and allocating.

**Tried and not kept:** leaving a tide out of the scan if its block has no key in the range, before any
cursor is opened. With 30 replicas it saved 8% of their CPU in `social`, and 6% in `jobs`. But it still
reads a block of each tide, and when that block is not cached and does have a key, it is decoded twice.

A real fix must make the work of a scan independent of the number of tides. One way is for a replica that
is scanned to merge its recent tides' keys into a few sorted lists. That has not been built.

### The first two seconds in Sydney

In `results` with 30 replicas, writes that were due in the first two seconds took 1,393 and 979 ms to be saved at p99,
and later ones about 365. Two seconds are 3% of the run, so they decide its p99. The slow saves are in Sydney.

The first guess was the many cold reads. It was wrong: with no reads the visible p99 was still 1,147. On
`standard`, where a connection costs nothing, it was 778, and only the first second's saves were slow. So
the likely cause is new [connections](connections.md) with small windows, for segments and tides that are
several times the usual size. It was not traced further.

### A stretched tide gap limits the bytes that can be gathered

In `results` at 30,000 writes a second, the worst second's visible p99 was 1,286 from the fifth second to the 45th.
Then the machine ran out of CPU, PUTs fell by half, and visible time grew to over 5 s on *every* route,
although the saved p99 was back near 600. So the backlog was at the gatherer.

The code explains it, but no experiment has confirmed it. When replicas are short of CPU the gap stretches to 200 ms,
while a tide still takes at most `LARGEST_TIDE`, 4 MiB. That is 21 MB a second, and this load writes over 30. Stretching
saves the cost of each tide, and not of each byte, so the limit on a tide's size should grow with the gap.

### Large values reach every replica

`results` makes each replica download 32 MiB a second. For 300 replicas that is 10 GB a second from the
bucket. And with `--memory 256MiB` only about 3 s of those tides fit in memory, so reads of recent rows fetch
blocks of tides from the bucket again: 3,800 GETs a second for 2,400 reads. Keeping large values out of the tides
would be another design.

## The checker was the first thing to give out

`cache` deletes one row hundreds of times a second. For each answer the checker compared every pending write
with every pending delete, and had not finished a run of 48 replicas after a minute. Now it leaves out
deletes that the answer cannot include, and stops at the first that overrules a write. Neither changes a verdict.
With that, and one answer in 50 in place of all, the whole scenario takes 103 s.

A hot row's answers are still the slowest to check, and with 300 replicas there will be many more. Raise
`--check-one-in` if that takes too long. The check of such a row is also weak, since nearly every set is
concurrent with a delete, and the right answer is nearly always that the row is absent.
