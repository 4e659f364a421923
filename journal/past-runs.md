# Past runs of the benchmark

These are of earlier builds, with an earlier load. [The performance page](../docs/performance.md) has the present figures and the method.

The fleets in [Earlier runs](#earlier-runs) and after it were measured before [segments overlapped](bugs/lost_last_segment_is_silent.md). A busy replica now saves one push gap later, and a quiet one
sends twice the PUTs. The sections from [Twelve minutes at peak](#twelve-minutes-at-peak-on-a-quiet-machine) on are of version
one (`cc1eb6c`, unless another commit is named), and have not been repeated since. Their command is:

```sh
cargo build --release && export PATH=$PWD/target/release:$PATH
tidemark-lab bench --replicas 300 --rows 400000000 --rate 30000 --reads 60000 --warm-up 30s \
  --seconds 60 --hold hot --memory 256MiB --disk 64MiB --read-back-one-in 50 FLAGS
```

## Earlier runs

These runs compare `40a9124` with the code after [the redesign](redesign.md). The later code also has changes to scans, admission,
large tides and connection warm-ups. The two commits ran in turn on a virtual machine with 32 AMD EPYC cores, which ran nothing else but
shared its host. Each used its own benchmark and store. Every run is listed, in order, and none had a wrong answer or a lost write.

Saved times are for us-east, London and Sydney. Cores and MiB are those of one replica, and dollars are for a million writes. *Waited* is
how long the 32 virtual cores waited in all for their host. Visible times and failures in bold miss their target.

**The two workloads with many scans ran at a third of their size,** which the machine can carry: **100 replicas, not 300**, with 10 million
rows. The command is `REPLICAS=100 scripts/scenarios NAME --seconds 30`, and the target is 1,000 with no failure. The host was busy throughout.
Each wait covers a run of `social` and the run of `jobs` that followed it, with their imports.

| Scenario | Commit | Visible p50 / p99 | Saved p99 | Warm read p99 | Failed | Cores | MiB | $ | Waited, s |
|---|---|---|---|--:|---|--:|--:|--:|--:|
| `social` | `40a9124` | 492 / 852 | 215 / 289 / 385 | 17 | none | 0.162 | 124 | 2.04 | 169 |
| | `93d1c43` | 492 / 844 | 214 / 287 / 381 | 7 | none | 0.145 | 130 | 2.02 | 98 |
| | `40a9124` | 485 / 852 | 212 / 287 / 379 | 7 | none | 0.146 | 126 | 2.04 | 40 |
| | `93d1c43` | 500 / 885 | 218 / 289 / 387 | 28 | none | 0.147 | 129 | 2.02 | 185 |
| | `40a9124` | 492 / 815 | 221 / 299 / 393 | 62 | none | 0.152 | 127 | 2.04 | 377 |
| | `93d1c43` | 487 / 823 | 211 / 285 / 381 | 7 | none | 0.147 | 129 | 2.02 | 125 |
| `jobs` | `40a9124` | 578 / **1,384** | 487 / 545 / 659 | 700 | **1,695 reads** | 0.182 | 176 | 1.19 | 169 |
| | `93d1c43` | 483 / **1,147** | 211 / 289 / 379 | 8 | none | 0.168 | 150 | 1.38 | 98 |
| | `40a9124` | 549 / **1,229** | 346 / 397 / 528 | 291 | **2 reads** | 0.181 | 167 | 1.27 | 40 |
| | `93d1c43` | 557 / **1,229** | 332 / 387 / 500 | 293 | **67 reads** | 0.171 | 156 | 1.30 | 185 |
| | `40a9124` | 905 / **1,442** | 598 / 647 / 750 | 1,098 | **14,494 reads** | 0.169 | 172 | 1.04 | 377 |
| | `93d1c43` | 549 / **1,303** | 385 / 420 / 569 | 481 | **148 reads** | 0.168 | 158 | 1.29 | 125 |

At this size `social` meets its target on both commits, and `jobs` misses it on both. Each failed read got 429, and no write failed.
Under `jobs`, the later commit takes about a tenth less memory, and a write costs about a tenth more. Its visible times are no worse, but the
ranges overlap and the host's load varied, so these runs do not prove a gain.

The next runs are of `74cfc19`, with keys, 300 replicas and one port of the store. Each is one run of 25 to 42 s. The four workloads have
10 million rows, and the others 400 million. No run that ended had a wrong answer or a lost write. The last column is how long the
32 virtual cores waited in all for their host. Figures in bold miss their target.

| Scenario | Target | Visible p99 | Also | Waited, s |
|---|---|---|---|--:|
| `peak`, `cloud` | 600 | **877** | Nothing failed; $0.92 | 33 |
| `peak`, `cloud`, `--http1` | 600 | **623** | Nothing failed; $0.94 | 3 |
| `cold-start` | 1,500; no failure | **1,827** | No write failed. **10,189 reads got 429 and 44 timed out**, all in the first 10 s. | 1 |
| `return` | the same | **1,581** after it | Nothing failed on a healthy replica. Not a result, as the load fell behind with 3 million resends. | 3 |
| `cache` | 1,000; no failure | **1,384** | **438 reads got 429**; $1.12. Not a result, as the load fell behind. | 10 |
| `social` | the same | **7,274** | **60% of reads failed, 430,000 of them by timeout, and 0.3% of writes** at the first try | 5 |
| `jobs` | the same | **46,399** | **A collapse: 67% of reads failed, and 40% of writes** at the first try. 8 writes were given up. | 3 |
| `results` | the same | | **No report:** the run was stopped after 190 s. | 20 |

**One machine does not carry `social` or `jobs` at this size.** Their replicas took 22 and 23 cores, and the machine was full or nearly so.
Under `jobs` the replicas fell behind the tides, where they should only have refused reads. [Two causes](overload.md#scans-that-the-queue-did-not-see) have since been removed, but `jobs` still collapses at this size.

The next runs are of `40a9124`, on `cloud` with 300 replicas, and each lasts 30 to 60 s. None had a wrong answer or a lost write.
The `peak` runs have the same million overdue rows as `expiry`, but nothing deletes them. Runs are listed in the order in which they ran.

| Scenario | Visible p99 | Also | Waited, s |
|---|---|---|--:|
| `expiry` | 831 | Nothing failed; 352 rows deleted a second | 202, with the import |
| `peak` | 1,253 | Nothing failed | 146 |
| `expiry` | 995 | **116 reads got 429**; 304 rows a second | 154 |
| `peak` | 1,065 | **4 reads got 429** | 77 |
| `peak` | 909 | **72 reads got 429** | 147, with the import |
| `expiry` | 1,212 | **68 reads got 429**; 339 rows a second | 25 |
| `peak` | 664 | Nothing failed; $0.92 | 7 |
| `expiry` | 651 | Nothing failed; $0.93; 333 rows a second | 2 |
| `results` | **90,702** | **A collapse: 1.3 million reads failed, and 207,620 writes were given up.** Not a result, as the load fell behind. | 25 |
| `cache` | **1,909** | **873 reads got 429.** Not a result, as the load fell behind. | 48 |

**At those rates a million overdue rows take 47 to 55 minutes,** against a target of 75. That is an extrapolation: no run deleted
more than 3.6% of them. Expiry did not move the visible p99 in the one pair of runs on a quiet host. Every `peak` run misses
its target of 600. An earlier run of `expiry` failed, and its reason was not kept. [The details](expiry.md#at-full-size).

**One machine does not carry `results` either.** Each replica would have to download about 30 MiB of tides a second, and got 9.

The next table is of `2450de9`, with keys, 300 replicas and 400 million rows. Each is one run of 25 to 60 s, after a warm-up of 30 or 40 s.
No run had a wrong answer or a lost write. The host was quiet: the 32 virtual cores waited for it under 5 s in each run. At that
commit the benchmark gave each region [its own port of the store](overload.md#the-cold-start-at-full-size), which has since been
undone.

| Scenario | Target | Visible p99 | Also |
|---|---|---|---|
| `peak`, `standard` | 692 | **737** | Nothing failed; $0.87 |
| `peak`, `cloud` | 600 | **651** | Nothing failed; $0.92 |
| `peak`, `harsh` | 800 | 762 | Nothing failed; $0.92 |
| `peak`, `tail` | 900 | **909** | Nothing failed; $0.92 |
| `peak`, `cloud`, `--keyed none` | | 647 | Nothing failed; $0.91 |
| `peak`, `cloud`, `--keyed application` | | 1,434 | **1,034 reads got 429**; $0.94; 190 MiB and 1.8 MiB a second for a replica |
| `gatherer-killed`, `cloud` | 2,500 at worst | 1,794 | 2,085, 2,370 and 2,150 at worst; no duel; nothing failed. The bucket grew to 153,000 objects, from the usual 37,000. |
| `gatherer-frozen` | 2,000 at worst | 1,466 | 1,988, **2,010 and 2,147** at worst; no duel; nothing failed |
| `partition` | 3,000; no timeout | 2,195 | Every write saved; no timeout; 3,177 GETs a second for cold reads; 51% of reads got 429, in 130 ms at p99 |
| `cpu` | 2,000 | 1,433 during it | Nothing failed; normal at once |
| `cold-start` | 1,500; no failure | **2,523** | No write failed. **17,060 reads got 429 and 660 timed out**, all in the first 11 s. |
| `return` | the same | 1,302 after it | **1,262 reads failed** on healthy replicas; not a result, as the load fell behind with 2.9 million resends |
| `tenth-down` | | 836 | Every write saved, the slowest in 4.8 s; nothing failed on a healthy replica |
| `tenth-down-gatherer` | | 1,376 | Every write saved, the slowest in 4.8 s; 172 attempts sent to healthy replicas had no known outcome |

A replica took 0.063 core and 151 MiB at the peak, and downloaded 0.85 MiB a second. A busy host costs much. With nearly the same
code, other machines gave 704 and 778 for the peak on `cloud`, and 2,293 and 4,554 for 25 s of `cold-start`. On `15df965`,
`cold-start` had collapsed, with a p99 of 22 s.

The peak on `cloud` was also run in turn with `942d316`, for 25 s, with keys and HTTP/1.1 on both sides. Each build used its own
benchmark and store, so `942d316` had one port of the store, and `2450de9` had three.

| | Visible p99 | Warm read p99 | Requests that failed | MiB of a replica | $ per million writes |
|---|---|---|---|---|---|
| `942d316` | 721, 688, 705 | 32, 27, 25 | 0, 0, 116 | 171 | 0.98 |
| `2450de9` | 627, 631, 655 | 12, 13, 12 | none | 142 | 0.94 |

The small scenarios ran at `c09651c` on an 8-core machine, with 60 million rows, or 1 million for the idle ones. Nothing failed on a
healthy replica, except where the table says so.

| Scenario | Target | Measured |
|---|---|---|
| `cold-reads` | p99 1,000 | 709 |
| `watch` | within 2 s | Lag p99 **2,048**, at worst **2,455**. The watched replica needs most of a core. On a busy machine it lagged by 3 to 5 s. |
| `start` | each tide about once; 50 connections | 1.3 to 1.5 GETs for a tide; 47, 50 and **54** connections |
| `idle` | $100 a day; first write shown in 1.2 s | $85 for 300 replicas; 983 at worst |
| `idle` | A write with a library's key is saved as quickly as one without | 98, 158 and 306 in the three regions, against 84, 154 and 305 |
| `idle-down` | The slowest write is saved in 7 s | 5.5 s |
| `idle-down-gatherer` | The same, in 10 s | 5.1 s. One attempt sent to a healthy replica had no known outcome, and was sent again. |

## On separate machines

These runs have the delay in the network (80, 150 and 300 ms to the store), packets of 1,500 bytes, keyed writes and 400 million rows.
The replicas ran on 4-core virtual machines in three sites, and the compactors on two of their own. The bucket was
[spread over 6 to 9 `tidemark store`s behind nginx](three-sites.md#a-store-of-many-machines). That store is far weaker than S3, and
[caused the worst failures](three-sites.md#the-whole-peak). All traffic went through software tunnels, and the speed of such machines varies.
The builds had no link-time optimisation. **No wrong answer or lost write was found,** in samples of the answers and rows.

### The whole peak

| Build | Machines for the replicas | Measured | Visible p50 / p99 (target 800) | Saved p99 | Failed |
|---|---|---|---|---|---|
| `cd17eb4` | 18 | 60 s | 516 / **881** | 205 / 272 / 395 | Nothing |
| `1f7aa38` | 24 | The first 5 minutes of the hour | 528 / **893** | | Nothing |

It cost about $0.87 for a million writes: $0.81 by the replicas' own counters, and an estimated $0.06 for the compactor.

### One hour of it

**The hour failed.** From minute 36 the store was down for 10 minutes, through a mistake in its nginx configuration. The planned
cut of Sydney fell into that time, and was repeated in a run of its own. Outside the faults and the store's failures, the p99 was 850 to 940.

![The hour: visible time, saved writes, a replica's memory and the bucket's objects](../docs/images/hour.png)

| Minutes | What happened | Visible p99 | Failed on healthy replicas |
|---|---|--:|---|
| 0–5 | Nothing | 893 | Nothing |
| 5–15 | A replica in Sydney was paused. It was current 6.6 s after it resumed. | 897 | Nothing |
| 15–20 | Nothing | 848 | Nothing |
| 20–21.5 | The 12 replicas of one machine were killed and wiped. | 877 | |
| The next 20 s | They returned. They were current in 5 s, and then visible times rose for 20 s. | **11,207** | **40,000 requests** |
| 22–30 | Nothing, but this includes the last 10 s of that rise. | **5,276** | 356 requests |
| 30 | The gatherer's machine was destroyed. The standby gathered 1.2 s later. | 5,767; 6,005 at worst | 634 writes |
| 31–36 | One store was overloaded for 35 s. | **20,972** | **301,000 requests** |
| 36–47 | One store was down, and then another was overloaded. | Up to 7.6 minutes | Nearly every write |
| 48–60 | Nothing. No replica or compactor had been restarted. | 938 | Nothing |
| Apart (`de6cc81`) | Sydney was cut off for 30 s. It was current 7 s after the declared 40 s. The load fell behind, so this is no result. Outside the cut the p99 was 1,065. A [first try](three-sites.md#a-store-of-many-machines), with other fronts, did not recover. | 2,392; then 2,523 | Nothing |

The worst 10 s had a p99 of 455 s. Before the store went down, it was 24 s.

| Medians of the seconds in minutes | 0–5 | 10–15 | 22–27 | 31–36 | 54–60 |
|---|--:|--:|--:|--:|--:|
| Visible p99 | 675 | 685 | 660 | 678 | 751 |
| A replica, MiB | 160 | 191 | 213 | 232 | 315 |

So latency was flat until the outage, after which the fronts had another configuration. The bucket stayed at 37,000 to 40,000
objects, and grew from 15.4 to 17.6 GiB. The active compactor stayed near 300 MiB until its machine was destroyed. **A replica's memory was not flat.** It rose by
about 2 MiB a minute toward `--memory 256MiB`, and stayed at 315 after the outage.

**The report is incomplete.** Its times and counts are from 22 of the 24 machines. The other two were still judging hot rows, and were left out with a
temporary change to the merge. One finished later: with it, 8.1 million answers and 117,000 rows had been checked, and the quiet p99s were 870 to 970.
The last was stopped, so the rows that it had to check, about one in 26, have no verdict. The clocks drifted apart by up to 55 ms, so late times can be wrong by about that much.

### More replicas, and more writes

These runs have **another setting: the delay is simulated, and not in the network.** All replicas are real, with keys, 400 million rows and 60,000 reads a second.
They ran on 30 virtual machines of 8 cores (45 in the last row), in one site and with packets of 60,000 bytes. One compactor had a machine of its own, with no standby.
On each machine [a `tidemark store` delayed and counted every request](scale.md#1000-real-replicas), and passed it on to ten stores that kept
the objects. Each machine fetched a tide only once. So the runs show the engine on a store that keeps up, and say nothing about lost packets or S3's limits for a partition.

Each row is one run of 60 s (40 s at 300,000 writes) after 40 s of warm-up, with no fault. The build is `40a9124`, and "fixed" adds
[a change to the connection pool](scale.md#far-replicas-queued-for-their-connections) and has no link-time optimisation. **No request failed, and no wrong answer or
lost write was found.** At 300,000 writes a second the answers about one row in 20 were checked, and otherwise all.

| Replicas | Writes a second | Store | Target | Visible p50 / p99 | Saved p99 | $ a million | Cores of a replica |
|--:|--:|---|--:|---|---|--:|--:|
| 1,000 | 30,000 | `standard` | 800 | 606 / **872** | 202 / 272 / 389 | 2.68 | 0.039 |
| 1,000 | 30,000 | `standard`, fixed | 800 | 532 / **848** | 201 / 272 / 387 | 2.77 | 0.049 |
| 1,000 | 30,000 | `cloud` | 800 | 586 / 766 | 210 / 285 / 379 | 2.91 | 0.039 |
| 1,000 | 30,000 | `cloud`, fixed | 800 | 545 / 692 | 211 / 285 / 381 | 2.92 | 0.051 |
| 126 | 300,000 | `cloud` | 1,000 | 516 / 643 | 212 / 289 / 383 | 0.10 | 0.25 |
| 1,000 | 300,000 | `cloud` | 1,500; $0.50 | 922 / 1,294 | 214 / 289 / 385 | **0.74** | 0.12 |

Three runs before these had a cache that let many requests for one tide through. At 30,000 writes a second they gave **958** on `standard` and **877** on `cloud`.
**At 300,000, on 30 machines, the fleet collapsed** in the warm-up. [The journal](scale.md#1000-real-replicas) has the details.

**`standard` misses its target.** In the fixed run the p99 of a typical second was about 670, and six seconds of the 60 were over 800.
**The largest run misses its price.** Of the $0.74, $0.45 is for bytes between regions, $0.17 for PUTs and $0.12 for GETs.
At 300,000 writes a second folding kept up, within 5 s. The compactor took 2.7 cores for 126 logs and 4.2 for 1,000. Runs this short do not show large merges.

#### With the delay in the network

These earlier runs are in the three sites, with packets of 1,500 bytes.
Each row is one run of 40 s, after 40 s of warm-up, of `9b1006a` (the first two) or `de6cc81`. All replicas are real. Dollars come from the processes' own counters.

| Replicas | Writes / reads a second | Target | Visible p50 / p99 | $ a million | Failed |
|--:|---|--:|---|--:|---|
| 48 | 300,000 / 60,000 | 1,000 | 655 / **1,044** | 0.04 | 689 requests in the warm-up |
| 48 | The same, with BBR on the gatherer's machine | 1,000 | 705 / **1,073** | 0.04 | 2 reads in the warm-up |
| 126 | 300,000 / 60,000 | | 14,221 / **29,491** | about 0.12 | **22% of writes and 15% of reads** |
| 1,000 | 30,000 / 60,000 | 800 | 1,090 / **13,369** | | **3% of writes and 16% of reads** |
| 1,000 | The same, with fronts that cache parts of files | 800 | 6,423 / **15,532** | 2.80 | **8% of writes and of reads** |
| 1,000 | The same, with only 6,000 reads | 800 | 4,686 / **12,321** | 2.70 | **4% of writes** |

With 48 replicas the compactor kept up: it took 4 cores, and the snapshot was never more than about 5 s old. A replica took 0.58 core and 270 MiB
for its 6,250 writes a second. The 126 replicas downloaded 10 Gbit/s, and [most likely overloaded the store](scale.md#why-126-replicas-had-collapsed). With 1,000 replicas a part of the store was overloaded in every run: stores of snapshot files in the first two, and two of the eight
inner fronts in the third. In the seconds without overload, the median was about 750 and the p99 about 850 to 1,200. **So 1,000 replicas have not been shown to work over real distances.**

![Visible time and dollars, against replicas and against writes a second](../docs/images/scale.png)

On the right, the labels are the numbers of replicas. Runs with a simulated delay are on `cloud`, and the latest of each size is shown.

**The next bottleneck** is the store's network, since every replica downloads every write: 3 Gbit/s at the peak, 11 with 1,000 replicas, and 72 at ten times the writes. When a link or a store
is full and only drops packets, replicas make it worse, with more requests and more connections. After that comes the gatherer's machine, which was 88% busy in the
largest run. The price of a write follows the number of replicas, because each pushes about ten segments a second however little it has.

## At `942d316`, with keys

The clients give every write a key, so these are the figures that an application sees. All are of
`942d316` at full size, on quiet machines. No run had a wrong answer or a lost write. The peak on `cloud`, in
three alternating runs:

| | Visible p99 | Requests that failed | $ per million writes | A replica downloads |
|---|---|---|---|---|
| No keys | 765, 700, 762 | **4,508, 66**, 0 | 0.92 | 1.15 MB/s |
| The clients' keys | 782, 664, 668 | **63**, 0, 0 | 0.98 | 1.41 MB/s |

All but 101 of those failures were 429s, while a fifth of the machine was idle. A replica took 0.057 to
0.060 core. The scenarios, with keys, in single runs on another machine:

| Scenario | Visible p99 | Also |
|---|---|---|
| `peak` on `standard`, `cloud`, `tail` | 614, 659, 872 | $0.87, $0.98, $0.97. On `tail`, **254 requests were never sent** |
| `gatherer-killed` on `cloud` | **2,871**, 2,215 and 2,259 at worst | No duel; **544 requests never sent** |
| `partition` | 1,728 | Every write saved; **8 timeouts** |
| `cpu` | **3,703** during it, 1,556 after it | **152,000 requests never sent** |
| `cold-start` | **2,998** | **136,000 failures** |
| `idle` | 921 at worst | The first write took 731 to 895 to save |

A request is never sent when the load generator has no free connection. It has about 60 to each replica,
so it runs out when answers are slow.

A fleet of 18 replicas cost $0.45 a day for each when idle, and $1.52 with one write every 5 s.

## The peak, against version one

`scripts/scenarios peak` at full size, alternating between `d10981a` and `8b08867` on a quiet machine.
Both used the new store and benchmark. Writes had no keys. No run had a wrong answer or a lost write.

| | Profile | Target | Version one | Now |
|---|---|---|---|---|
| Visible p99 | `standard` | no worse | 692, 573, 627 | 692, 610, 614 |
| | `cloud` | 800 | 1,573, 1,655, 1,565 | 664, 664, 668 |
| | `tail` | 900 | 1,163, 1,204, 1,188 | 860, **901**, 872 |
| Saved p99, us-east | `standard` | 210 | 200, 193, 195 | **214**, 204, 206 |
| London | | 280 | 272, 264, 268 | **287**, 274, 276 |
| Sydney | | 430 | 399, 389, 395 | 414, 401, 403 |
| Dollars for a million writes | `standard` | 0.85 | 0.957 each time | 0.845, 0.825, 0.833 |
| | `cloud` | 1.00 | 0.925, 0.926, 0.926 | 0.923, 0.923, 0.920 |
| | `tail` | 1.00 | 0.967, 0.970, 0.971 | 0.911, 0.911, 0.910 |
| Requests that failed | `standard`, `cloud` | none | none | none |
| | `tail` | none | 4, 8, 0 | **2, 62, 2** |
| Cores of a replica | `standard` | | 0.048, 0.056, 0.052 | 0.057, 0.059, 0.057 |
| MiB of a replica | `standard` | | 146, 142, 143 | 163, 160, 161 |

So on `standard` a save now takes about 10 ms longer, and a replica a tenth more CPU and memory. With
`tail` the benchmark reports each run as failed: two requests found no free connection in the load
generator, and in one run 60 more got 429. On a machine whose host took some of the CPU, `656f5af` had a
visible p99 of 897 with `standard` and 1,212 with `tail`, and 1,800 and 13,500 requests failed.

## The other scenarios

These are earlier and smaller runs than [those above](#at-942d316-with-keys). The first four rows are single runs of
`3da52c5` with 300 replicas and 40 million rows, some on a machine that was short of CPU.

| Scenario | Target | Measured |
|---|---|---|
| `gatherer-killed` | 2 s at worst | **2.2 to 2.4 s**, with no duel. With 45 replicas, 1.4 to 2.0 s, and 2.1 to 2.2 s with `cloud` (target 2.5 s). |
| `partition` | every write saved; p99 3 s; 2,000 GETs a second for cold reads; the rest refused promptly | Every write saved; p99 1,737; 2,140 GETs a second; refusals in 233 ms at p99, but **7 timeouts** |
| `cpu` | 90% of writes served; p99 2 s; a quick 429; normal in 5 s | 99.6% served; p99 1,982. **Most failures were not 429s, and it did not return to normal.** |
| `cold-start` | p99 1,500; no failure | **p99 2,040; 4,051 requests found no free connection** |
| `return` | the same | No failure on a healthy replica, with only 30 replicas |
| `cold-reads` | p99 1 s; no failure | 639 and 668; no failure; 40 million rows |
| `watch` | within 2 s | Lag p99 1,802 and **2,376**, at worst **2,972**. Up to 5 writes got 429. |
| `start` | each tide about once; 50 connections | 1.2 to 1.4 GETs for a tide; 39 to 45 connections, but **270 to 410** under a load of reads |
| `idle` | $100 a day; first write in 1.2 s | $85 for 300 replicas; 791 to 948 ms |

## Twelve minutes at peak, on a quiet machine

One run, on an EPYC with 125 GiB that ran nothing else. On average 22.7 cores were busy: 15.9 with
replicas, 2.0 the store, 1.0 the compactors and 4.7 the load. That machine could not be had for
longer. The figures include the faults.

```sh
--seconds 720 --read-back-one-in 200 --fault pause:replica:2@60s+10m \
--fault kill:replica:10-19@400s+20s --fault pause:replica:20-29@400s+20s --fault cut:replica:30-39@400s+20s
```

| | Target | Measured |
|---|---|---|
| Wrong answers, lost writes | none | none, in a sample of 3.8 million answers |
| Visible everywhere | p99 1,000 | p50 473, **p99 635**, worst 1,200 |
| Saved, p99: us-east / london / sydney | 210 / 280 / 430 | 193 / 264 / 389 |
| Warm read, p99 | 10 | **11.9** (p50 1.3) |
| Cold read from Sydney, p99 | 700 | 328 (p50 305) |
| Requests that failed on healthy replicas | none | none |
| Identical after the last write | 3 s | 0.55 s |
| Cost per million writes | $1.00 | $0.87 |
| Median replica | 0.06 core, 300 MiB | 0.053 core, 173 MiB (the largest 231) |
| Compactors | 4 cores, 4 GiB | 1.0 core, 335 MiB; write amplification 2.6 so far |
| 30 replicas killed, paused or cut off | visible p99 1,000 | 541 |
| A replica paused for 10 minutes | current in 10 s | 2.1 s |
| The worst 10 s, as those 30 came back | | visible p99 918 |

Medians of the figures for each second, which leave the spikes out:

| Seconds | Visible p50 / p99 | Warm read p99 | Replica, MiB | Objects | Bucket, GiB |
|---|---|---|---|---|---|
| 30–150 | 479 / 565 | 12.7 | 139 | 21,700 | 15.2 |
| 150–270 | 467 / 549 | 10.0 | 148 | 23,300 | 15.6 |
| 270–390 | 469 / 545 | 10.0 | 154 | 25,400 | 15.8 |
| 390–510 | 479 / 576 | 12.5 | 159 | 24,200 | 16.0 |
| 510–630 | 467 / 545 | 9.6 | 168 | 24,300 | 16.0 |
| 630–750 | 468 / 549 | 9.9 | 171 | 27,200 | 16.1 |

## Other loads and faults

On the same kind of machine, with all 300 replicas. These short runs begin while one read in eight is
still cold, so they are harder than the long one. Every run is listed. None had a wrong answer or a
lost write. Failures are those on healthy replicas.

| Flags | Target | Visible p50 / p99 | Saved p99 | Warm p99 | Failed | $ |
|---|---|---|---|---|---|---|
| none | 1,000 | 492 / 664 | 195 / 268 / 395 | 14 | | 0.97 |
| none | | 506 / 721 | 199 / 272 / 403 | 18 | | 0.97 |
| none | | 510 / 963 | 208 / 279 / 418 | 23 | 215 reads | 0.97 |
| `--seconds 30`, with some CPU taken by the host | | 549 / 922 | 227 / 299 / 442 | 35 | 944 reads, 30 writes | 0.99 |
| `--latency tail` | 1,500 | 885 / 1,237 | 219 / 369 / 664 | 16 | | 0.98 |
| `--latency tail` | | 901 / 1,278 | 239 / 375 / 668 | 22 | | 0.98 |
| `--focus sydney` (90% of the load) | 1,500 | 502 / 672 | 191 / 264 / 395 | 11 | | 0.88 |
| `--even-writes` | 1,500 | 467 / 643 | 189 / 260 / 385 | 8 | | 0.88 |
| `--rate 60000` | 1,500 | 705 / **2,490** | 987 / 1,647 / 2,294 | 1,753 | 1.8% | 0.56 |
| `--rate 60000 --warm-up 120s` | | 582 / 913 | 249 / 338 / 741 | 242 | 0.2% | 0.51 |

With `--faults --seconds 120`, visible p99 was 631 while 30 replicas were down. Killing the active
compactor delayed writes by 2.9 s at worst, and pausing its successor by 2.8 s, against a target of
5 s. Nothing failed on a healthy replica. Saved p99 over that run was 226 / 303 / 455.

Hot counters, huge sets, 1,000-operation writes, bursts and mostly idle replicas leave visible p99
where it was; see [traffic](traffic.md), which was measured earlier, with 30 replicas.

An **idle** fleet of 300 cost $269 a day at `ce3dc33`, and 0.004 core and 20 MiB for each replica.
Nearly all of that is polling, which is what keeps the first write after a silence quick.

**Import** loaded the 400 million rows in 171 s (2.3 million a second), as 14.9 GiB. With that
database, 300 replicas that start together on empty disks are all ready in 2 s.

## Thirty minutes at peak, on a starved machine

Two runs of half an hour were made on a machine whose host is shared. During the one on the final
code, the host took 7% of the time outright and the rest was slower: the load generator, which had
hardly changed, needed 4.9 cores where it had needed 4.2. The machine was full from start to end.

```sh
--seconds 1800 --read-back-one-in 200 --fault kill:replica:10-19@900s+20s \
--fault pause:replica:20-29@900s+20s --fault cut:replica:30-39@900s+20s --fault pause:replica:2@1000s+10m \
--fault kill:compactor:active@1100s+20s --fault pause:compactor:active@1300s+30s
```

| | `c0229b1`, 23 cores busy | `cc1eb6c`, 29 cores busy |
|---|---|---|
| Wrong answers, lost writes | none | none |
| Visible p50 / p99 | 504 / 922 | 766 / **2,998** |
| Visible p99 in a typical second | 600 to 650 | 890 to 1,120 |
| The worst 10 s | 4,325 | 6,095 |
| Saved p99 | 208 / 283 / 406 | 872 / 1,008 / 1,458 |
| Warm read p99 | 20 | 627 |
| Requests that failed on healthy replicas | 6,755 | 1.4 million (0.8%), nearly all never sent |
| Median replica, MiB, in the last five minutes | 249 | 200 |
| Slowest replica to start | 15 s | 26 s |

The later run broke down twice, for about 50 s each time: at the start, and when the 30 replicas came
back. Both are times when many caches are cold. It recovered by itself, and between them nothing
drifted but memory. The earlier run's [stall during a large merge](stalls.md) did not recur.

![The later run's report: latencies, request rates and the bucket's size over time](../docs/images/peak.png)

The report's 4,752 MiB for a compactor is one sample, taken as the benchmark restarted it, and is
about the benchmark's own size at that time. The samples on either side are under 300 MiB.

To tell the machine from the code, the two commits then ran there in turn, for 60 s each, with the host
taking 5 to 7%. Both broke down, and the later one less. Visible p99 was 7,569, 5,833 and 6,455 for
`c0229b1`, and 4,260, 4,719 and 2,884 for `cc1eb6c`.

**Seventy minutes** at 30,000 writes a second, with only 18 replicas and 200 million rows on 8 cores
(`1b5d4f3`), had no failure and a visible p99 of 506. The typical second's p99 stayed between 502 and
504, and the bucket at about 5,500 objects.

## Against earlier versions

With 150 replicas, all the rows and the full load, in alternating runs of 45 s on the quiet machine.
`b2c6c32` differs from the final code by a near push gap of 100 ms instead of 105, and a few fixes.

| | Visible p99, three runs | Saved p99, us-east | Cores a replica | MiB |
|---|---|---|---|---|
| `a7da8dc` | 553, 528, 524 | 194 | 0.093, 0.087, 0.086 | 188–190 |
| `b2c6c32` | 504, 510, 504 | 183–184 | 0.084, 0.085, 0.083 | 142–144 |

Both cost $0.55 per million writes. The gains are from [pushing in step](in-step.md) and
from [holding and joining less](stalls.md).

[The baseline](baseline.md) has no import, so these runs have 200,000 rows. Each replica gets 100 writes and 200 reads
a second, without keys. The runs alternated on one 8-core virtual machine, whose host took 1 to 17% of the CPU. Neither build had LTO.

| Replicas | | Visible p99, three runs | Saved p99 in us-east | Cores a replica | MiB | $ per million writes |
|--:|---|---|---|---|--:|--:|
| 21 | `e364ba7` | 573, 598, 623 | 184, 191, 187 | 0.070, 0.074, 0.076 | 83 | 0.95 |
| 21 | `c3fb001` | 627, 532, 541 | 202, 200, 200 | 0.080, 0.076, 0.077 | 61 | 0.92 |
| 45 | `e364ba7` | 594, 721, 631 | 194, 213, 199 | 0.075, 0.075, 0.075 | 94 | 0.94 |
| 45 | `c3fb001` | 700, 631, 918 | 221, 202, 362 | 0.079, 0.079, 0.073 | 69 | 0.87 |

**At these sizes the runs show no gain in visible time or CPU.** Visible p99 varies more between runs than between the builds, and
the run of 918 ms had the busiest host. A replica takes a quarter less memory, and a write costs 3 to 8% less. With 21 replicas,
saving is about 13 ms slower in us-east and about 20 ms quicker in Sydney. What changed most does not show here: early versions
[collapsed at 300 replicas](overload.md).

## Against other designs

Each on an 8-core virtual machine, with no reads, in three alternating runs. Tidemark is `c3fb001`, with keyed writes and a million
rows. The host took up to 20% of the CPU in the runs with 30 replicas, and up to 8% in those with 3. The journal has the commands.

| | Visible p99 | Saved p99 in us-east | $ per million writes |
|---|---|---|---|
| Tidemark, 30 replicas, 3,000 writes/s | 676, 823, 578 | 201, 224, 209 | 0.73 |
| [SlateDB](slatedb.md), one writer in us-east and 30 readers | 4,017, 4,108, 4,055 | 337, 347, 339 | 0.12 |
| [Direct pull](gathering.md), 30 replicas, transport only; earlier runs, on a quiet host | 431, 430, 435 | | 1.90 |
| Tidemark, 3 replicas, 30,000 writes/s | 557, 508, 516 | 210, 207, 208 | 0.016 |
| SlateDB, one writer in us-east and 3 readers | 6,336, 6,062, 6,181 | 354, 346, 376 | 0.006 |

SlateDB is several times cheaper, and has one writer. It flushes every 250 ms here. At 100 ms it saves in about 190 ms, and its readers
lag more. Direct pull is quicker while it lasts, but its requests grow with the square of the fleet, and it collapsed at 60 replicas.

Tidemark's figures are worse than [in the first comparison](slatedb.md#the-numbers), which had 545 to 549 ms with 30 replicas
and 459 to 467 ms with 3. That was on a quiet host, so the two cannot be compared directly.

## What version one missed

- **Warm reads, p99 11.9 ms**, and 14 to 23 in the first minutes. With 150 replicas and the same load
  it is 2.8 to 3.6 ms, so this is queueing for a core. [Staggering the tides](stalls.md#warm-reads)
  did not help, and using 8% less CPU was not enough.
- **There is little room on one machine.** When it runs out of CPU, visible times go to seconds and
  requests fail, since nothing sheds load. That is the starved half hour, and 60,000 writes a second
  with cold caches, where the load also runs out of connections. Thirty minutes within the targets
  have not been shown on the final code.
- **Some reads fail while caches are cold and the machine is busy**, in two of the four short
  runs. Those looked at were timeouts. The likely cause was a replica's limit on fetches,
  which fell to 16 when answers were slow. It has since been [replaced](fetch-limits.md).
- **Memory rises by about 1 MiB a minute**, as filters and rows fill their shares of `--memory`. In the
  seventy minutes it went from 156 to 233 MiB, and had only begun to level off.
- **A mass start is slow where fresh memory is slow**: 6 to 37 s on the shared host, against 2 s on the
  quiet machine. [Nearly all of that](stalls.md#fresh-memory) is the kernel zeroing pages.
- `--hold all` at 30,000 writes a second on three replicas took 421 MiB, on an earlier commit.

## The peak before tides were relayed and raced

This is `peak --latency cloud`, for 30 s after a warm-up of 30 s. The machine had 32 virtual AMD EPYC cores and 128 GiB, and ran nothing else. The runs kept 27 to 30 cores busy. Every write had a key.
No write failed or was lost, and none of the 480,000 answers checked in each run was wrong. Figures in bold miss their target.

| | Target | One bucket, three runs | [Three buckets](../docs/places.md), one run |
|---|---|---|---|
| Visible, p50 | | 705 to 950 | 963 |
| Visible, p99 | 600 | **1,147 to 1,393** | **1,499** |
| Saved in us-east, p99 | | 461 to 655 | 659 |
| Saved in London, p99 | | 522 to 717 | 741 |
| Saved in Sydney, p99 | | 643 to 786 | 823 |
| Warm read, p99 | | 114 to 285 | 272 |
| Cold read in Sydney, p50 | | 243 to 257 | 61 |
| Cold read in Sydney, p99 | 100 with three buckets | 477 to 807 | **856** |
| Reads refused as `overloaded`, with the warm-up | None | **293 to 1,308** | **1,055** |
| MB a second between regions | A tenth with three buckets | 330 to 333 | **285** |
| Dollars for a million writes | 0.80 with three buckets | 0.95 to 0.98 | **0.89** |
| A replica's cores | | 0.068 to 0.074 | 0.068 |
| Its memory, MiB | | 158 to 159 | 158 |
| Its download, MB a second | | 1.18 to 1.19 | 1.18 |

Mirrors cut Sydney's median cold read to a quarter. They do not lower its p99 here, where even a warm read can take over 100 ms, but [they do in a small fleet](mirrors.md#with-six-replicas).
They save only a seventh of the bytes between regions, because every replica still reads the tides from the home. One run cannot tell whether they make writes show later.
[The journal](cost-of-fixes.md#format-4-and-mirrors-at-full-size) has each run.

## The peak when the cores were first divided

This is `9f1feda5`. [Later runs](full-size.md) replace these figures.

```sh
cargo build --release
scripts/place-on-cores 9 23 scripts/scenarios peak --latency cloud --warm-up 30s --seconds 30 --allow-failures --places 1
```

The machine had 32 virtual AMD EPYC cores and 128 GiB, and ran nothing else. The load, the store and the compactors had 9 cores, and the replicas the other 23, which they nearly filled. Every write had a key.
No write was lost, and none of the 480,000 answers checked in each run was wrong. Figures in bold miss their target. The first run came straight after its import, and was slow in its first three measured seconds.

| One bucket | Target | Three runs |
|---|---|---|
| Visible, p50 | | 631, 573, 582 |
| Visible, p99 | 650 | **1,270, 692, 705** |
| Saved in us-east, p99 | | 336 to 438 |
| Saved in London, p99 | | 410 to 524 |
| Saved in Sydney, p99 | | 469 to 598 |
| Warm read, p99 | 5 | **34 to 97** |
| Cold read in Sydney, p99 | | 303 to 467 |
| Failed requests, with the warm-up | None | None |
| MB a second between regions | | 335 to 337 |
| Dollars for a million writes | 1.00 | **1.02 to 1.04** |
| A replica's cores | 0.040 | **0.070 to 0.074** |
| Its memory, MiB | | 160 to 162 |
| Its download, MiB a second | | 1.1 |

**Without `place-on-cores`, some replicas wait long for a core.** One such run had a p99 of 1,417, and refused 315 reads. [The journal](sharing-cores.md) compares the placements.

The other layouts had one run each, of 15 s after a warm-up of 15 or 20 s, with the same fleet and rates but 20 million rows. None gave a wrong answer or lost a write. **All were short of CPU,** so they tell more about cost than about latency.
Only the two rows marked "placed" used `place-on-cores` and the present build.

| | Visible, p50 / p99 | Dollars for a million writes | MB a second between regions | Failed reads | Refused writes |
|---|---|--:|--:|--:|--:|
| `--latency standard` | 946 / 1,589 | 0.94 | | 3 | |
| [`--writers 30`](../docs/clients.md#few-writers) | 651 / 1,180 | 0.64 | | 2,250 | 2,053 |
| [`--places 3`](../docs/places.md), no result | 1,081 / 1,745 | 0.67 | 17 | 314 | |
| `--quorum`, placed, no result | 725 / 1,204 | 1.12 | 17 | 0 | 0 |
| `--quorum --writers 30`, placed, no result | 561 / 823 | 0.58 | 12 | 0 | 0 |
| `--quorum --writers 30 --latency express` | 1,278 / 3,867 | 0.10 | | 5,915 | 15,921 |

An empty cell was not noted down.

### Files and the feed

`experiments/history_speed.py load` and `feed` use one replica, and a store 80 ms away. Each figure is one run on a busy machine, from a build without link-time optimisation.

| | Measured | Target |
|---|--:|--:|
| `load` of 500,000 rows with four fields, a second | 35,000 | 100,000, missed |
| The same with `--window 192MiB`, and a replica with `--memory 2GiB` | 83,000 | 100,000, missed |
| Keys a second that eight shards with `rows=false` catch up on, after a minute of the peak | 618,000 | |
| In proportion, an hour of the peak | about 3 minutes | 10 |
| The p99 of cached reads on an open connection, before and meanwhile | 1.8 and 3.3 ms | the same, missed |

### Secondary indexes

`tidemark-lab bench-index` is the benchmark with [two indexes](../docs/queries.md) on one replica, which also gets 30 queries a second, half of them with a second page.
It checks each page, and at the end compares queries with scans.

```sh
target/release/tidemark-lab bench-index --rows 50000000 --replicas 60 --rate 30000 --reads 12000 \
    --warm-up 10s --seconds 30 --disk 40GiB --replica-args TIDEMARK_DISK=64MiB --read-back-one-in 200
```

These are three runs, built without LTO, on one 32-core AMD EPYC. The replica had the default 256 MiB, and all of its files were in the page cache.

| | 50 million rows | Target, for 400 million |
|---|---|---|
| First build | 36 to 39 s, after 10 s to download the rows | 20 minutes |
| The replica's CPU | 1.83 to 1.90 cores, where a neighbour with `--hold hot` took 0.18 | 2 cores |
| How much later it shows a write | p50 18 to 25 ms, p99 48 to 64 ms, at most 80 ms | 100 ms |
| A page of 100 rows | p50 7 ms, p99 27 to 38 ms | p99 20 ms: **missed** |
| The same without load | 4.1 ms over HTTP, 4.6 ms by the shell and Rust, 7.6 ms in Python | |
| Disk for each row | 2.2 bytes in an index with 192 distinct values, and 7.2 in one with nearly all distinct | |
| Peak memory | 247 to 269 MiB | |

### The Python client

`scripts/bench-python` has one process make 1,000 writes and 2,000 reads a second on two replicas in Sydney, with a
session for each call. It then pauses the first replica for 10 s, and prints a line for each second. The targets are to add
under 10 ms at p99, and to be back to normal 5 s after the pause. Two runs of each, with Python 3.11 on an 8-core
virtual machine:

| | Cores | Read p99 | Write p99, less that of a lightly loaded process | Read p99 in the sixth second of the pause |
|---|--:|--:|--:|--:|
| Default settings | 0.52, 0.63 | **33.9, 56.0** | **17.0, 17.9** | **108, 65** |
| `--gc-threshold 20000` | 0.54, 0.58 | 9.8, 6.4 | 0, 2.0 | 6.8, **47** |

The misses, in bold, are [pauses of the garbage collector](python-transport.md#the-garbage-collector), which
[an application can avoid](../docs/clients.md). In an earlier run, Python 3.13 met the targets with its default settings. The median
read was back at about 1 ms after 3 to 6 s. No call failed, and the rows counted every write once.

With `--threads 25`, threads that share one blocking client made 70 writes and 139 reads a second.

## The performance page of `4b6f65b7`

"The peak's load" and the first table of "Losing a region" are of that build, on one 32-core machine. "The last release" here is `224d25dd`. † marks a build without link-time optimisation, and bold figures missed their target.

### The peak's load

```sh
cargo build --release --workspace
scripts/place-on-cores 10 22 target/release/tidemark-lab bench --latency cloud --replicas 150 --rows 20000000 \
    --rate 30000 --reads 60000 --warm-up 20s --seconds 20 --hold hot --memory 256MiB --disk 64MiB \
    --read-back-one-in 200 --allow-failures
```

That is the whole load, on 20 million rows. The quorum had `place-on-cores 12 20` and `--quorum --replicas 90`. Each ran three times, and no request failed.

| † | One bucket, 150 replicas | Target | A quorum, 90 replicas | Target |
|---|---|---|---|---|
| Visible, p50 | 506 to 516 | | 475 to 487 | |
| Visible, p99 | 618 to 627 | 650 | **717, 602,** 598 | 600 |
| Saved in US-East, p99 | 330 to 332 | | **403, 309, 299** | 290 |
| In London | 463 to 467 | | **401, 311, 299** | 290 |
| In Sydney | 643 to 647 | | **512, 406, 395** | 385 |
| Warm read, p99 | **7 to 12** | 5 | **182, 46, 23** | 5 |
| Dollars for a million writes | 0.61 | 1.00 | 1.00 | 1.00 |
| Cores of a replica | 0.13 | | 0.20 | |

The benchmark marked the quorum's first run as "not a result", because its own load was late. So it did with all three runs of a quorum of 150, on 22 cores.
Those had a visible p99 of **1,278 to 6,586**, and cost **$1.30 to $1.70**. In one, **2,088 requests failed**.

### The peak

These figures are the last release's. With 300 replicas and 20 million rows †, both it and a build with most of this version's fixes fell over 10 s behind in some runs on a busy host, and refused requests.

```sh
cargo build --release
scripts/place-on-cores 9 23 scripts/scenarios peak --latency cloud --warm-up 30s --seconds 30 --allow-failures
```

The 300 replicas have 23 cores, and nearly fill them. The two builds ran in turn, with one bucket. **The benchmark marked all five runs as "not a result":** its own load was late,
which can have added up to 94 to 224 ms to a p99. The ranges overlap, so they prove no gain at the p99.

| | The last release, three runs | The one before, two runs | Target |
|---|---|---|---|
| Visible, p50 | 618, 623, 618 | 750, 680 | |
| Visible, p99 | **881, 848, 778** | 987, 819 | 650 |
| Saved in Sydney, p99 | 528 to 659 | 623, 504 | |
| Warm read, p99 | **119 to 256** | 205, 98 | 5 |
| Failed requests | None | None | None |
| Wrong answers in 482,000; lost writes | None | 62 and 52; one in each run | None |
| Dollars for a million writes | **1.03** | 1.00, 1.01 | 1.00 |
| Cores of a replica; of the machine | **0.072; 30** | 0.072; 30 | 0.040; 18 |
| A replica's MiB | 173 | 153 | |

[The first working version](baseline.md) is quicker in a small fleet. With 45 replicas, no reads and no keys, three runs had a visible p99 of 553 to 565, against 627 to 631 in the last release.

### Other layouts

These earlier runs put the same load on 150 replicas, with `--replicas 150` and 11 or 12 cores apart, for 15 to 20 s. No request failed.
Fewer writers make fewer PUTs, so 300 cost more. [Scale](../docs/scale.md) has quorums of 300 and 1,000 replicas, and an hour with faults.
A quorum then had no [twins](../docs/quorum.md#cost), which double its PUTs, so it costs more today.

| Flags | Million rows | Visible p99 | Target | Dollars | Target |
|---|--:|--:|--:|--:|--:|
| None † | 400 | 631 | 650 | 0.61 | 1.00 |
| `--conditional 0.01` † | 400 | 631 | No change | 0.61 | |
| `--latency standard` | 400 | **725** | 640 | 0.55 | |
| `--places 3` † | 20 | 631 | No change | 0.58 | 0.80 |
| `--quorum --writers 30` † | 20 | **586** | 550 | 0.53 | 0.60 |
| The same with `--latency express` † | 20 | **432** | 400 | 0.10 | 0.25 |
| `--quorum --latency standard` † | 20 | **1,073** | 600 | 0.81 | |

[Mirrors](../docs/places.md) cut the p99 of Sydney's cold reads from 293 to 96 (target 100), and the traffic between regions from 174 to 16 MB a second (target: a tenth).

### Losing a region

This is [the quorum of 90](#the-peaks-load) with `--reads 30000 --seconds 50 --fault kill:site:us-east@4s+17s`. †
All three runs were marked "not a result": the late load can have added 0.7 to 1.3 s to a p99.

| | Three runs | Target |
|---|---|---|
| While US-East is away, writes show within | **8.9 to 10.3 s** | 6 s |
| Saved meanwhile in London; in Sydney, p99 | 770 to 791; 1,229 to 1,319 | |
| It returns after 17 s, and is current in | 6.8 to 7.5 s | 10 s |
| The fleet is back to normal in | **21 to 23 s** | The return is unnoticed |
| Failed requests at healthy replicas | **2,968 to 7,647** | None |

The loss of a bucket alone was measured on an earlier build, with 150 replicas on a busy host. †

| Fault | Measured | Target |
|---|---|---|
| `kill:bucket:london` | Writes show within 2.7 s; no failure | 3 s; no failure |
| `cut:bucket:sydney` | Within **3.2 s**; **40 reads time out** | The same |

### Other traffic

The command is `scripts/scenarios NAME --seconds 20`. The target is a visible p99 of 1,000 and no failure, with 300 replicas and empty caches.
**That overloads this machine.** With 60 replicas and a fifth of the load nothing fails, and only the first three seconds are over the target.

| | 60 replicas | 300 replicas | Their failed requests |
|---|--:|--:|--:|
| `social` | 950 | **24,904** † | **1.3 million** |
| `jobs` | **1,294** | **29,491** † | **1.5 million** |
| `cache` | 836 | **8,520** † | **134,000** |
| `results` | **2,195**, with a fifth of the rows | **58,720** † | **3.2 million** |
| `cold-start` | | **2,572** | **1,492** |
| `return`, for 45 s | | **2,851** † | **3,575** |

The load fell behind in all runs of 300 except `jobs`. In `overload` †, six replicas that can serve 18,000 requests a second get three times that.
In two runs they served **75 and 82%** as many, mostly writes (target 90%). The visible p99 was **4,850 and 3,588** (target 2,000).

## The scale page of `3a2dad47`

300 replicas carry [the peak](../docs/performance.md), but **no layout meets its target for visible time, and a quorum in which all 300 write collapsed.**
Times are in milliseconds, and bold figures miss their target. Dollars are for a million writes.

### The peak

Every replica was a real process, on 24 virtual machines of 8 AMD EPYC cores. The stores ran on other machines, and added the distances. The database had 400 million rows, and the build had no link-time optimisation.
Each layout ran three times for 20 s, after a warm-up. [The journal](where-the-time-goes.md#the-setting) has the command, and says where the time goes.

**The slowest machine sets the visible time,** and other users of the hosts took 30 to 60% of single machines. So these p99s are far above [those of a quiet machine](../docs/performance.md#the-peaks-load).

|  | Half of the replicas, p50 | Visible, p50 | Visible, p99 | Target | Dollars | Target | Failed attempts |
|---|---|---|---|--:|---|--:|---|
| A quorum, [12 writers](../docs/clients.md#few-writers), `express` | 350, 307, 332 | 469, 367, 496 | **836**, **569**, **934** | 320 | 0.21, 0.16, 0.26 | 0.30 | 0, 0, 0 |
| The same on `cloud` | 418, 496, 492 | 836, 643, 1090 | **6291**, **1081**, **1720** | 460 | **1.11**, **1.01**, **0.91** | 0.90 | **25563**, 0, 0 |
| A quorum, all write, `cloud` | 47710, 12321, 55575 | 52167, 14090, 55575 | **69206**, **26477**, **66847** | 550 | **2.14**, **2.57**, **2.79** | 1.50 | **2237575**, **1035958**, **326365** |
| One bucket, all write, `cloud` | 424, 410, 459 | 954, 582, 664 | **2540**, **967**, **1044** | 520 | 1.07, 1.07, 1.08 | 1.10 | 0, 0, 0 |
| A pool of 18 in a quorum, `express` | 322, 241, 241 | 375, 279, 272 | **537**, **453**, **403** | 280 | 0.11, 0.11, 0.11 | 0.20 | 0, 0, 0 |
| The same on `cloud` | 340, 313, 391 | 432, 369, 485 | **1147‡**, **623**, **7438** | 380 | 0.51, 0.51, 0.36 | 0.80 | **10901**, **5665**, **89795** |

‡ is "not a result", since the load was late. No checked answer was wrong.

**When all replicas of a quorum wrote, one gatherer replaced another, and few tides were stored.** In two runs, saved writes had still not shown 30 s after the load, which the benchmark counts as lost. Those stores are gone, so the writes could not be looked for.
A store's machine was slow in each of those runs. Smaller fleets on slow stores [collapsed in the same way](slow-stores.md), and there such writes were only late.
In the simulator the gatherer now keeps its place, and the fleet sends fewer requests. That has not been tried with 300 replicas, so give a large quorum few writers.

### Losing a region

This is the quorum with 12 writers on `cloud`, and `--seconds 55 --fault kill:site:us-east@4s+17s`. No write was lost. It is one run, from before [returning replicas sent fewer requests](losing-a-region.md).

| | Measured | Target |
|---|---|---|
| While US-East is away, writes show within | **5.8 s** | 3 s; [6 s is promised](../docs/quorum.md) |
| Saved meanwhile in London; in Sydney, p99 | 1,278; 1,425 | |
| It returns after 17 s, and is current in | **13.1 s** | 10 s |
| The fleet is back to normal in | **28 s**, and writes take up to **17.7 s** to show | The return is unnoticed |
| Failed attempts at healthy replicas | **45,767** | None |

### Other traffic at full size

These [scenarios](../docs/benchmark.md) had 300 replicas and one bucket on `cloud`, in one run each, on a build from early in this version. The target is a visible p99 of 1,000 and no failure.

| | `return` | `cold-start` | `cache` | `jobs` | `social` | `results` |
|---|--:|--:|--:|--:|--:|--:|
| Visible, p99 | 954 | **1,278** | **2,056** | **8,520** | **25,035** | **47,186** |
| Failed attempts | None | None | None | **55,115** | **962,646** | **2.5 million** |

In the last three, half or more of the reads were cold. That [also overloaded the benchmark's stores](where-the-time-goes.md#other-traffic).

### 1,000 replicas

**This section and those below are from earlier builds.** A quorum of 1,000 on `cloud` carried 100,000 writes and 200,000 reads a second, on 200 million rows, with about 25 replicas on each machine.
The network had the real distances. [The method](../docs/benchmark-machines.md#with-a-quorum-or-1000-replicas) has the commands. A quorum then sent fewer PUTs, so it costs more today.

| Writers | Writes a second | Visible p50 / p99 | Dollars | Failed requests | Target |
|--:|--:|---|--:|---|---|
| All | 100,000 | 942 / **1,622** | 1.07 | None | 700 ms |
| 39 | 100,000 | 582 / **913** | 0.47 | 3,415 in the warm-up, all saved later | 600 ms, $0.50 |
| 78 | 300,000, with 60,000 reads | 29,884 / **40,632** | **0.64** | **42% of writes.** The machines were full. | 1,000 ms, $0.30 |

No write was lost, and no checked answer was wrong. The slowest machines were left out of the first two runs.
Of [three earlier runs](thousand-replicas.md#every-run) at that rate, two had a full machine and a p99 of 7 and 12 s. The third overloaded its store, and collapsed.
**That fleet [did not ride out the loss of a region](thousand-replicas.md#losing-a-region):** many writes were refused until US-East returned.

![Visible time and dollars, against replicas and against writes a second](../docs/images/scale.svg)

`scripts/plot-scale` draws this from [those builds' runs](../docs/images/scale.csv).

### An hour with faults

**This was not the peak.** It had 18 replicas, 1,800 writes a second and 10 million rows, with a quorum on one busy machine. The load's own delays can have added up to 187 ms, so the times show only the trend.
Replicas were paused and wiped, the gatherer was killed and paused, Sydney was cut off, and US-East was down for ten minutes.

| | Minutes 10 to 15 | Minutes 55 to 60 |
|---|--:|--:|
| Visible p99 of the median second, ms | 641 | 555 |
| Objects in the three buckets | 23,100 | 23,500 |
| The median replica's resident MiB, with `--memory 128MiB` | **132** | **145** |

No write was lost, none of 1.2 million checked answers was wrong, and one request to a healthy replica failed. The slowest write showed after **6.6 s**, when US-East was killed.
**Memory rose past `--memory`,** which limits only the caches. The largest replica reached 182 MiB, so leave half as much again.

### Many rows

With 1 billion rows, six replicas were ready within 2.4 s, and took at most 111 MiB. After 20 s, cold reads in Sydney took one round trip, with a p99 of 285 ms ([one run](full-size.md#a-billion-rows)).
**2 billion rows have not been run.** A cold read is one round trip while a replica's memory holds the index of every file.
A database of over 24 GiB gets [larger blocks](billions-of-rows.md), so by arithmetic the default `--memory` is enough for about 3 billion of the benchmark's rows.

## The performance page of `b3172930`

The page gave these figures, which are of builds before that commit. † marks a build without link-time optimisation, and bold figures miss their target.

### The peak's load on 20 million rows

```sh
cargo build --release --workspace
scripts/place-on-cores 12 20 target/release/tidemark-lab bench --quorum --latency cloud --replicas 18 \
    --rows 20000000 --sorted --rate 30000 --reads 60000 --warm-up 15s --seconds 15 \
    --hold hot --memory 256MiB --disk 64MiB --read-back-one-in 200 --allow-failures
```

That is the whole load on 20 million rows, in a quorum. A *pool* of 18 replicas serves all clients. The other fleet has `--replicas 90 --writers 12`, and its targets are those for 300.
`cloud` imitates S3, and `express` S3 Express One Zone. Each ran three times, on [a slightly earlier build](where-the-time-goes.md#on-one-quiet-machine). No request failed, no write was lost, and no checked answer was wrong.

| † | Pool, `express` | Pool, `cloud` | 90 replicas, `express` | 90 replicas, `cloud` |
|---|---|---|---|---|
| Visible, p50 | 236 to 243 | 328 to 334 | 274 to 293 | 371 to 406 |
| Visible, p99 | **350, 315, 326** | **522, 420, 432** | **528, 391, 602**‡ | **721, 557, 696**‡ |
| Its target | 280 | 380 | 320 | 460 |
| Saved in US-East, p99; target 180 | 168 to 169 | **244 to 250** | 179 to **215** | **252 to 414** |
| In London; target 180 | 169 to 170 | **245 to 250** | **295 to 401** | **256 to 432** |
| In Sydney; target 310 | 281 to 283 | **332 to 336** | **408 to 627** | **379 to 799** |
| Warm read, p99; target 5 | 4.8 to **5.3** | **5.2 to 5.6** | **10 to 30** | **10 to 48** |
| Dollars for a million writes | 0.14 to 0.15 | 0.62 | 0.11 to 0.13 | 0.57 to 0.64 |
| Their target | 0.20 | 0.80 | 0.30 | 0.90 |
| Cores of all replicas | 9.0 to 9.4 | 9.3 to 9.8 | 17.4 to 17.7 | 17.8 to 17.9 |

‡ The benchmark marked this run as "not a result", because its own load was late. The 90 replicas nearly fill the machine.

With `--rows 4000000`, the pool has a visible p99 of [**432, 428 and 436**](large-fleet.md#an-equal-shortage-and-the-pool) on `cloud`.

### A fleet with CPU to spare

That command with `--replicas 90 --writers 12 --rows 4000000 --reads 18000 --warm-up 14s --seconds 32` gives each replica its share of the peak's reads, and leaves a third of the machine idle.
These are [three runs](large-fleet.md) on `cloud`. No request failed, no write was lost, and no checked answer was wrong.

| † | Measured | Target |
|---|---|---|
| Visible, p50 | 356 | |
| Visible, p99 | 448, 452, 454 | 460, for 300 replicas |
| Saved in US-East, London and Sydney, p99 | **216, 215, 327** at most | 180, 180, 310 |
| Dollars for a million writes | 0.70 to 0.71 | 0.90 |
| Cores of a replica that only reads | **0.105 to 0.109** | 0.045 |
