# Four workloads from published studies

The standard workload has small updates to a few thousand rows for each replica. Code that is tuned on it
alone may be slow on anything else. So `tidemark-lab trace NAME DIR` writes four other loads, which
`bench --trace` replays and checks. `scripts/scenarios NAME` does both.

The target for each is a visible p99 of 1,000 ms and no failure, with 300 replicas at the peak's rates, on
`cloud`, starting cold. **At that size none met it:** [Performance](past-runs.md#earlier-runs) has those runs.
Of the smaller runs below, only `cache` met the
target in all. `social` and `jobs` meet it while the machine has cores to spare, and `results` never met it.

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

Each is a single run of 60 s on an 8-core virtual machine, built without link-time optimisation. It has
2 million rows, `cloud`, keyed writes, `--hold hot --memory 256MiB --disk 64MiB`, and no warm-up. Times are
in ms. No run had a wrong answer or a lost write. "Later" is the worst second's visible p99 after the first three seconds.

"Before" is commit `fbd3a63`, without the [key lists](scans.md) and the [larger tides](scale.md). The machine was probably
slower for the newer runs: the standard workload and `cache`, which have no scans, took 30 and 43% more CPU. So the cores cannot be compared
between the two. [The entry on scans](scans.md) has comparisons within one run.

With 30 replicas, each at its share of 100 writes and 200 reads a second, and no failure:

| | Visible p50 / p99 | Later | Cold reads | Warm read p99 | A replica's cores | $ per million writes | Before: p99, cores |
|---|---|---|---|---|---|---|---|
| Standard | 473 / 582 | 594 | 19% | 7.4 | 0.096 | 1.00 | 573, 0.074 |
| `social` | 504 / 684 | 758 | 52% | 88 | 0.154 | 1.45 | 606, 0.167 |
| `cache` | 465 / 582 | 594 | 15% | 4.0 | 0.093 | 1.07 | 578, 0.065 |
| `results` | 485 / **1,171** | 647 | 87% | 21 | 0.140 | 2.62 | **1,163**, 0.121 |
| `jobs` | 477 / 713 | 721 | 10% | 32 | 0.171 | 1.01 | 733, 0.169 |

With 48 replicas at their share, three of the four fill the machine. Two were run again:

| | Visible p50 / p99 | Failed reads | Cores busy, of 8 | Before: p99, failed reads |
|---|---|---|---|---|
| `social` | 877 / **1,450** | **2,648** | 7.7 | **1,434, 6,967** |
| `cache` | | | | 631, 0 |
| `results` | | | | **1,393**, 0 |
| `jobs` | 852 / **1,516** | **3,025** | 8.0 | **1,237, 381** |

Those runs have a tenth or a sixth of the peak's tides. With all 30,000 writes a second on 12 replicas, a
replica gets tides of the full size and its 200 reads, but also 25 times its share of the writes. Nothing failed:

| | Visible p50 / p99 | Later | A replica downloads | Cores busy, of 8 | Before: p99, failures |
|---|---|---|---|---|---|
| `social` | 510 / **1,012** | 1,188 | 4.3 MiB/s | 7.0 | **1,163**, 0 |
| `cache` | 481 / 942 | 766 | 1.9 MiB/s | 5.6 | 958, 0 |
| `results` | 975 / **3,162** | 3,408 | 27.7 MiB/s | 7.2 | **5,669, 1 read** |
| `jobs` | 709 / **2,179** | 2,195 | 7.9 MiB/s | 7.4 | **2,425, 100,610 writes and 8,331 reads** |

## What limits them

### Scans cost CPU

A scan used to search a block of every tide since the snapshot. Now it [skips most of them](scans.md), which
saves 8 to 30% of a replica's CPU in `social` and `jobs`. It still needs a block of every run of the snapshot, which
is usually a GET. So 300 such replicas do not fit on 32 cores.

**Tried first and not kept:** leaving a tide out of the scan if its block has no key in the range, before any
cursor is opened. With 30 replicas it saved 8% of their CPU in `social`, and 6% in `jobs`. But it still
reads a block of each tide, and when that block is not cached and does have a key, it is decoded twice.

### The first two seconds in Sydney

In `results` with 30 replicas, the writes of the first second are visible after 1.2 s at the median, and later ones
after 0.47 s. Two seconds are 3% of the run, so they decide its p99.

The first guess was the many cold reads. It was wrong: with no reads the visible p99 was still 1,147. On
`standard`, where a connection costs nothing, it was 778. So the likely cause is [connections](connections.md) with
small windows. Tides of 100 KB then need three or four round trips from Sydney, and not one.

The first saves in Sydney take 1.4 s too, although segments are small. A client learns the home for its
[keys](keyed-writes.md) from its first answer. Until then its writes are proposals, which are answered only when their tide
has arrived. That is from reading the code.

**Tried and not kept:** keeping more connections for tides open in a quiet process, in case the slow downloads had used them all.
Two runs of each, with 100,000 rows:

| Ready for so many requests a second | Visible p99 of the first second |
|---|---|
| 60, the default | 1,327, 1,376 |
| 150 | 1,499, 1,409 |
| 300 | 1,647, 1,450 |

Only received bytes widen a window, and a quiet fleet has no large tides to receive. Fetching a tide in many ranges at
once would avoid the wait, at many times the GETs. It was not built.

### A stretched tide gap limited the bytes that could be gathered

When replicas are short of CPU the gap stretches to 200 ms, and a tide took at most 4 MiB. That is 21 MB a second,
and `results` writes over 30. Once the machine ran out of CPU, visible time grew to over 5 s on *every* route.

Now the limit [grows with the gap](scale.md). In the newer run the gap was about 120 ms from the 35th second to the 45th,
and the worst of those seconds had a p99 of 1,630. But such tides have several megabytes, and are slow to reach Sydney.

### Large values reach every replica

`results` makes each replica download about 30 MiB a second. For 300 replicas that is 9 GB a second from the
bucket. And with `--memory 256MiB` only about 3 s of those tides fit in memory, so reads of recent rows fetch
blocks of tides from the bucket again: 3,800 GETs a second for 2,400 reads. Keeping large values out of the tides
would be another design.

## The checker was the first bottleneck

`cache` deletes one row hundreds of times a second. For each answer the checker compared every pending write
with every pending delete, and had not finished a run of 48 replicas after a minute. Now it leaves out
deletes that the answer cannot include, and stops at the first that overrules a write. Neither changes a verdict.
With that, and one answer in 50 in place of all, the whole scenario takes 103 s.

A hot row's answers are still the slowest to check, and with 300 replicas there will be many more. Raise
`--check-one-in` if that takes too long. The check of such a row is also weak, since nearly every set is
concurrent with a delete, and the right answer is nearly always that the row is absent.
