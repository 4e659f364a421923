# Measuring at the full size

## The problem

Many targets had only an estimate, or a figure from a small fleet. No quorum had lost a region under the peak's load, and nothing had been restored, upgraded or indexed at 400 million rows.

All runs here had 32 virtual AMD EPYC cores and 128 GiB. Each line is one run. Until [the last section](#the-final-build), builds had no link-time optimisation (LTO).
No run that gave a report had a wrong answer or a lost write, unless stated. *Failed* is refused writes / unknown writes / failed reads, on healthy replicas.

## Changes to the method

- **`--quorum` takes `--reuse`.** An import of 400 million rows takes 156 s, and is now needed once for all runs.
- **`place-on-cores` keeps watching,** so it can be used with faults that kill replicas.
- **The import is apart from the runs, and `sync` comes before each.** Earlier, the run after an import was always the slowest.
- **150 replicas carry the whole load where 300 fill the machine.** That saves less than we guessed: they take 19 cores in place of 22 or 23. It does lower the price, by 40% with one bucket.

## A quorum under faults

This is `7dbfb9a1`, with 150 replicas on 20 cores, 20 million rows and `cloud`. Before each fault, most seconds had a p99 of 560 to 730.

| Fault | Visible p50 / max | Saved max | Failed | Afterwards |
|---|---|--:|---|---|
| `wipe:site:us-east` | 807 / 7,378 | 6,609 | 11,634 / 19 / 2 | p99 850 to 1,050 while it was away |
| `cut:site:us-east` for 25 s; no result | 811 / 8,775 | 8,189 | 21,706 / 49 / 21,667 | Current in 9.8 s. Then up to 15,508, with the cores full. |
| `kill:site:us-east` | 1,843 / 7,945 | 7,371 | 182 / 108 / 1 | |
| The same with `--reads 3000` | 950 / 6,760 | 6,118 | 64 / 59 / 0 | p99 1,000 |
| `kill:bucket:london` | 651 / 2,623 | 1,513 | None | |
| `cut:bucket:sydney`, later in that run | 569 / 3,890 | 2,295 | None | |
| `cut:bucket:sydney`, with colder caches | 573 / 3,321 | 2,066 | 0 / 0 / 2,182 | |

**The first guess was a lack of CPU, and it was wrong.** With few reads half of the cores were idle, and the stall was nearly as long. London's compactor began to gather after 2.4 s,
but all writes of the first five seconds reached the last replica together, 3 s after that.

Splitting a term's first tides (`8773935a` against `7281b212`, with `--reads 3000`) took the longest visible time from 7,345 to 6,697, and the longest save from 7,184 to 5,401.
Failed writes went from 11,137 to 6. The host withheld 4% of the CPU in both runs, and the unchanged code had already had 6,760, so the gain in visible time is not proven.

## Layouts

This is `7dbfb9a1`, with 150 replicas, for 15 or 20 s. Nothing failed.

| | Million rows | Visible p50 / p99 | Saved p99 | Cold p99, Sydney | Warm p99 | $ | MB/s between regions |
|---|--:|---|---|--:|--:|--:|--:|
| One bucket | 400 | 514 / 631 | 328, 403, 463 | 293 | 7.2 | 0.61 | 174 |
| 1% conditional | 400 | 514 / 631 | 344, 438, 557 | 295 | 8.0 | 0.61 | 176 |
| Adding mirrors, which took 160 of the 220 s | 400 | 528 / 643 | 332, 406, 465 | 293 | 19 | 0.73 | 268 |
| Mirrors | 20 | 516 / 631 | 328, 403, 461 | 96 | 8.8 | 0.58 | 16 |
| Quorum, 30 writers | 20 | 455 / 586 | 283, 262, 360 | 95 | 12 | 0.53 | 22 |
| The same on `express` | 20 | 326 / 432 | 210, 190, 279 | 24 | 9.2 | 0.10 | 20 |
| Quorum on `standard` | 20 | 553 / 1,073 | 281, 281, 399 | 125 | 18 | 0.81 | 18 |

With 30 writers, one second of each run was about 170 ms slower than the others, which had 541 to 565 on `cloud` and 385 to 406 on `express`. That was not traced.

## Other traffic

This is `7dbfb9a1`, with 300 replicas on 23 cores, which they filled in every run. Each of the first five lasted 20 s. Only `jobs` counts as a result, since the load fell behind in the others.

| | Visible p50 / p99 | Writes, reads served a second | Failed |
|---|---|---|---|
| `social` | 7,930 / 24,904 | 18,900, 19,500 | 30,456 / 115 / 1,260,441 |
| `jobs` | 8,651 / 29,491 | 17,700, 17,200 | 144,334 / 2,805 / 1,377,500 |
| `cache` | 5,636 / 8,520 | 26,200, 52,900 | 7,097 / 9 / 126,690 |
| `results` | 42,205 / 58,720 | 5,900, 8,800 | 1,209,252 / 178,170 / 1,764,422 |
| `cold-start` | 7,111 / 12,124 | 25,400, 31,700 | 122,169 / 4,540 / 1,089,619 |
| `return`, in the 20 s after it | 1,204 / 2,851 | 29,400, 58,300 | 87 / 0 / 3,488 |
| `cold-start` on `0762f105` with `d619cf5d`, but 20 million rows | 1,081 / 1,950 | 29,300, 59,800 | None |

A replica has 0.076 core there. The next table shows that `social` and `jobs` need over twice that. Each is one fleet, half of it on `86cd8d0e` and half on those two later commits. Nothing failed.

| | A replica's ms a second, before and after | The fleet's visible p99 |
|---|---|--:|
| `peak`, 300 replicas, 20 million rows; the cores were full | 76.3, 74.9 | 2,589 |
| `social`, 60 replicas | 162.7, 157.8 | 860 |
| `jobs`, 60 | 181.1, 173.2 | 1,106 |
| `cache`, 60 | 86.7, 81.9 | 901 |

## Overload

Six replicas share one core. Two or more such fleets ran at once, on separate cores. Each cell has thousands of writes and reads served a second, and the visible p99.

| Offered | `86cd8d0e`, 15 s | With rounds bounded in time | `3067af69`, 30 s, two seeds | With the client's window kept (`56567634`) |
|---|---|---|---|---|
| 6, 12 | 6.0, 12.0; 983 | 6.0, 11.9; 999 | | |
| 18, 36 | 9.4, 2.6; 3,588 | 10.6, 3.0; 3,146 | 9.0, 2.4; 4,555 and 9.4, 2.5; 5,865 | 11.0, 2.4; 4,850 and 12.3, 2.5; 3,588 |
| 45, 0 | 15.5; 4,162 | 15.1; 5,308 | 12.0; 6,193 and 12.4; 7,700 | 16.1; 5,014 and 14.3; 12,517 |

In the first row, refused reads rose from 610 to 6,492. The run of 12,517 had 14,193 writes with an unknown outcome.

## Tools, indexes and the feed

Each had 10 to 20 cores, while other measurements used the rest.

- **`restore`** of 400 million rows and 900,000 changes took 23.7 s, 54 s of CPU and 694 MiB. The estimate was 4.6 minutes, with twenty times the changes. The store's files were in memory, and the digests were not compared.
- **`upgrade`** of 400 million rows with 300 killed replicas took 11.6 s, with 607 PUTs, 3,557 GETs and 902 LISTs. No confirmed write was missing.

| | `86cd8d0e` | `4b140ea7` |
|---|---|---|
| A page at 20 million rows: p50 / p99; idle | 8.4 / 46; 6.0 | 8.4 / 38; 3.8 |
| The indexed replica's lag, p50 / p99 | 26 / 74 | 28 / 81 |
| `load`, rows a second; with `--memory 2GiB` | 42,900; 43,000 | 41,500; 87,100 |
| The feed, keys a second | 430,000 | 315,000, with smaller batches |
| A cached read's p99, before and during the feed | 1.23, 0.97 | 1.06, 0.93 |

Of that commit, only the window of `load` was kept.

## Runs that gave nothing

- Our own time limits ended `results` with 60 replicas, and two runs of overlapping faults with 24.
- They also ended three runs of the baseline, in which the load had counted almost no read. It probably cannot parse that build's tokens. The newer build had 623 and 1,819 beside them, while an import used the same disk.

## The profile-guided build

It was never compared with the release build in one fleet, and is now in [`experiments/`](../experiments/build-profiled). In [separate runs](sharing-cores.md) the two took about the same CPU.

## The final build

This is `224d25dd` against the release `a3231f54`, both with LTO, under the later benchmark and store. The command is that of [the peak](past-runs.md#the-peak).
Nothing failed. **No run counts as a result,** since the load's own delays can have added over a tenth to each p99.

| In order | Visible p50 / p99 | The load added at most | Saved p99 | Wrong / lost | $ | MiB |
|---|---|--:|---|---|--:|--:|
| New | 618 / 881 | 224 | 518, 594, 659 | 0 / 0 | 1.03 | 173 |
| Old | 750 / 987 | 190 | 473, 553, 623 | 62 / 1 | 1.00 | 154 |
| New | 623 / 848 | 178 | 410, 477, 549 | 0 / 0 | 1.03 | 173 |
| Old | 680 / 819 | 94 | 367, 440, 504 | 52 / 1 | 1.01 | 152 |
| New | 618 / 778 | 108 | 385, 457, 528 | 0 / 0 | 1.03 | 173 |

The old build is judged by today's rules. `9f1feda5` had [692 and 705](sharing-cores.md#at-the-full-peak), with 161 MiB, on another such machine. We did not find out whether the code or the machine made the difference.

**The plan had a mistake.** We allowed 15 GiB for a database, but one bucket stores each file twice, so the disk filled. That cost the old build's first run, and the quorum and the indexes at 400 million rows.

| The same new build | Visible p50 / p99 | A replica's cores | Failed |
|---|---|--:|---|
| `social`, 60 replicas | 549 / 950 | 0.135 | None |
| `jobs`, 60 | 545 / 1,294 | 0.140 | None |
| `cache`, 60 | 557 / 836 | 0.067 | None |
| `results`, 60, with 2 million rows | 578 / 2,195 | 0.103 | None |
| `cold-start`, 300; no result | 1,434 / 2,572 | 0.075 | 0 / 0 / 1,492 |
| The peak on `standard`, 150 | 557 / 725 | 0.111 | None |
| 24 replicas with no compactor, Sydney cut off and then US-East killed | 606 / 4,686; at most 6,737 | 0.065 | 0 / 2 / 0 |

The first four ran in pairs, on 16 cores each.

### A quorum again

This is `e2076363` without LTO, with 150 replicas and 20 million rows. The host withheld 2 to 4% of the CPU, and the first line shows how much slower this machine was.

| | Visible p50 / p99 / max | Saved max | Failed in the run |
|---|---|--:|---|
| No fault; no result | 606 / 893 / 1,127 | | None |
| `kill:site:us-east` for 17 s | 1,122 / 7,078 / 7,742 | 6,675 | |
| After it; current in 17.8 s | 1,892 / 9,306 / 12,224 | 13,155 | 12,079 / 72 / 34,407 |
| `kill:bucket:london` | 745 / 2,474 / 2,667 | 1,568 | |
| Then `cut:bucket:sydney` | 643 / 2,966 / 3,204 | 1,773 | 0 / 0 / 40 |

### Against the baseline

The builds ran in turn on five cores, with seeds 411 to 413. Each had its own release profile, and the baseline's has no LTO. Nothing failed.

```sh
REPLICAS=45 ROWS=20000 scripts/scenarios peak --binary PROGRAM --keyed none --http1 --reads 0 --warm-up 5s --seconds 15
```

| | Visible p99 | Saved p99 in US-East | $ | MiB |
|---|---|---|--:|--:|
| `e364ba7` | 565, 565, 553 | 184, 184, 183 | 0.69 | 28 |
| `224d25dd` | 631, 631, 627 | 315, 315, 313 | 0.72 | 42 |

**The baseline is about 70 ms fresher here.** The likely reason is that everything is now [stored twice](cost-of-fixes.md).

### A billion rows

The flags were `--rows 1000000000 --sorted --latency cloud --replicas 6 --rate 600 --reads 1200 --warm-up 60s --seconds 20`, with the store's 70 GiB in memory. Replicas were ready in 0.9, 1.5 and 2.4 s in the three regions,
and took at most 111 MiB. Cold reads had a p99 of 85, 179 and 285. In the first 15 s they took about 500.

### Every interface

`tidemark-speed features` ran on three cores. Its largest gaps to plain HTTP were in a warm `get`, which took 4.6 times as long in TypeScript, 2.7 times in Python and twice in Rust.
A scan of 5,000 rows took 76 ms over HTTP, 116 in Python and 27 embedded. Writes took 94 to 146 ms everywhere.
