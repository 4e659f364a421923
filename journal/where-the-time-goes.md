# Where the time goes

## The question

**With CPU to spare, how long does the main job take at full size, and what does it wait for?** And does the same fleet carry other traffic, and the loss of a region?

One machine cannot answer that: [300 replicas fill its 32 cores](sharing-cores.md), so their queues hide all else, and the benchmark marks most such runs as no result.
We estimated that 15 machines of 8 cores can, since `jobs` needs about 63 cores and a machine that is over 60% busy adds its own queue. [That was too few](#what-went-wrong).

## The setting

The main job has 300 replicas, 30,000 keyed writes and 60,000 reads a second, and 400 million rows. Each run measured 20 s after 20 s of warm-up, with `--release` builds.
The replicas ran on 24 virtual machines of 8 AMD EPYC cores, and a pool's on 18. Each compactor had one more. Twelve smaller ones kept the objects, and each run began with a fresh copy of the imported database.

```sh
tidemark-lab bench-share --share 0/24 --host HOST --record 0.record --bucket s3://meeting/RUN --store URL \
  --front '--upstream SIX_STORES --upstream-files SIX_STORES' --compactor-shares --preloaded \
  --quorum --writers 12 --latency cloud --replicas 300 --rows 400000000 --sorted --rate 30000 \
  --hold hot --memory 256MiB --disk 64MiB --warm-up 20s --seconds 20 --threads 2 \
  --check-one-in 10 --read-back-one-in 200 --allow-failures
```

The fronts add the distances, as the store does on one machine. The real hops add about 2 ms each. Packets were up to 60,000 bytes, with CUBIC.

**The hosts were busy.** Other users took 8 to 16% of the average machine's time, and 30 to 56% of the worst one's in every run.
So before each run, 34 machines were probed for 5 s, and those that lost the least were used. That helped little, since the worst machine changes within a minute.

## Before the work on latency

This is `79223a66`, one run each. Times are in ms from when a write was due, as **typical (p50) / slowest 1% (p99)**. All six count as results, and none had a wrong answer or a lost write.

| | 12 writers, `express` | 12 writers, `cloud` | All write, `cloud` | One bucket, `cloud` | Pool of 18, `express` | Pool of 18, `cloud` |
|---|---|---|---|---|---|---|
| **Visible everywhere** | **358 / 614** | **569 / 918** | **549 / 770** | **541 / 668** | **352 / 500** | **524 / 1,155** |
| The limit | 143 / 216 | 166 / 245 | 166 / 245 | 170 / 256 | 143 / 216 | 166 / 245 |
| Times the limit, at the p99 | 2.8 | 3.7 | 3.1 | 2.6 | 2.3 | 4.7 |
| The limit with a gatherer | 155 / 228 | 203 / 297 | 203 / 297 | 200 / 296 | 155 / 228 | 203 / 297 |
| Saved in US-East | 169 / 211 | 214 / 307 | 412 / 553 | 243 / 330 | 207 / 272 | 245 / 537 |
| Saved in London | 160 / 193 | 205 / 537 | 393 / 502 | 322 / 410 | 181 / 245 | 228 / 541 |
| Saved in Sydney | 276 / 307 | 324 / 725 | 424 / 512 | 391 / 469 | 276 / 395 | 336 / 958 |
| The first other replica shows it | 251 / 371 | 354 / 627 | 406 / 520 | 369 / 475 | 261 / 356 | 403 / 729 |
| Half of the replicas do | 297 / 430 | 401 / 676 | 449 / 565 | 434 / 541 | 299 / 399 | 440 / 766 |
| 90% do | 338 / 537 | 457 / 729 | 498 / 614 | 502 / 610 | 342 / 453 | 498 / 1,036 |
| The long tail, from 90% to the last | 13 / 189 | 102 / 375 | 42 / 237 | 33 / 118 | 5 / 85 | 18 / 215 |
| A warm read | 2.0 / 12 | 2.1 / 55 | 2.1 / 23 | 2.0 / 11 | 2.2 / 56 | 2.4 / 436 |
| A cold read in Sydney | 12 / 37 | 36 / 157 | 35 / 103 | 236 / 299 | 12 / 89 | 63 / 2,163 |
| Failed attempts | None | None | None | None | None | 7,193 |
| Dollars for a million writes | 0.12 | 0.75 | 1.34 | 1.07 | 0.08 | 0.33 |
| **The replicas' machines, % of their time** | | | | | | |
| Computing (user time) | 20 | 19 | 21 | 19 | 9 | 9 |
| Sending (kernel time and interrupts) | 14 | 14 | 14 | 13 | 7 | 7 |
| Waiting for the disk | 0 | 0 | 0 | 0 | 0 | 0 |
| Waiting for the host | 12 | 16 | 14 | 12 | 8 | 11 |
| Idle | 55 | 50 | 50 | 57 | 76 | 72 |
| **A replica, % of its time** | | | | | | |
| Computing | 8.7 | 8.9 | 10.7 | 9.6 | 41 | 44 |
| In the kernel | 2.2 | 2.2 | 2.5 | 2.2 | 8.3 | 8.8 |
| Waiting for a core | 3.5 | 5.8 | 6.1 | 2.7 | 0.3 | 0.5 |
| Waiting for a store, a timer or a client | 86 | 83 | 81 | 86 | 50 | 47 |
| The gatherer's cores; its busiest thread's | 1.2; 0.21 | 1.3; 0.24 | 1.2; 0.22 | 1.3; 0.23 | 0.9; 0.14 | 0.9; 0.13 |
| **Last for the slowest 1% of writes** | | | | | | |
| The machine that was last most often; what its host took | 91%; 24% | 38%; 56% | 33%; 22% | 31%; 13% | 41%; 3% | 79%; 6% |

**The limit** is the distance and the store's service times, and nothing else. A write may show only once it is in two objects, which a quorum needs in two buckets. So a write from Sydney crosses an ocean
and returns before Sydney shows it: 200 ms. The count draws 60,000 writes, a third from each region, and takes the quickest of four PUTs and of four GETs, by one reader in each region that asks at the perfect moment.
With one PUT and 100 readers that each send one GET, it is 361 at the p99 for a quorum on `cloud`, and 490 with a gatherer. The CPU sets no limit here.

**The shares of time** are the kernel's counters over the measured 20 s: `/proc/stat` for a machine, and `stat` and each thread's `schedstat` for a process. The load is steady, so they hold up to the 90% too.
The machines also run the load, the fronts and the network's tunnels. Kernel time is not only sending: it includes page faults and the scheduler.

### What it waits for

**The machines mostly wait, and 70 to 85% of a typical write's time has passed before half of the replicas show it.** This is the typical write from Sydney, with 12 writers. Each line is a median, so the steps are differences of medians.

| Until | `express` | Of which distance | `cloud` |
|---|--:|--:|--:|
| The first replica in US-East shows it: the segment's PUT, the gatherer's GET, the tide's PUTs and their proof from London | 336 | 176 | 436 |
| The first replica in Sydney does, 24 ms further away | +39 | 24 | +43 |
| 90% of Sydney do | +20 | | +62 |
| The last one does | +8 | | +69 |

So the way to the first reader has 160 ms on `express`, and 260 on `cloud`, that are not distance. Two PUTs and two GETs explain about 30 and 110 of them, at their medians.
The rest is waiting for the next segment, the next probe and the next tide, which `experiments/visible` times on virtual time.
When all replicas of a quorum write, a save takes 100 to 200 ms longer than with 12 writers.

### Why the last ones were last

- **For the typical write, distance.** A replica in Sydney was last for 79 to 97% of the writes.
- **For the slowest 1%, mostly a slow machine.** With 15 machines, the one whose host took 44% was last for 93% of them. One replica was last for 86%, which may have been a single starved core.
  A writer on such a machine is as bad: with 12 writers on `cloud`, the two whose hosts took 54 and 56% set the p99 of London's and Sydney's saves.
- **In a pool, more work.** A replica does all on one thread, which is half full. In the run on `cloud`, one refused 6,400 requests within 4 s. That was not traced.
- No run had a fault or a takeover.

## After the work on latency

This is `17d3f248` ("new") in turn with the release `4b6f65b7`, three times each, under the new benchmark and store. The release imported the rows, and the new build ran on an upgraded copy.
The warm-up was 30 s, and 20 s for a pool. Of 40 machines, the best at each probe gathered, the next six kept the segments and tides, and the replicas had the next 24.
**The hosts were busier than before, so most of these p99s describe them.** The medians of the first replica and of half are steadier. No checked answer was wrong.

| Layout | Build | First replica | Half | The last | Saved p99 | Dollars | Failed attempts | Hosts took, %: gatherer, worst store, worst share |
|---|---|---|---|---|---|--:|--:|---|
| 12 writers, `express` | New | 287 / 424 | 350 / 606 | 469 / 836 | 219, 465, 295 | 0.21 | 0 | 20, 6, 37 |
|  | Release | 241 / 338 | 289 / 385 | 365 / 569 | 173, 158, 406 | 0.15 | 0 | 3, 11, 40 |
|  | New | 258 / 375 | 307 / 424 | 367 / 569 | 197, 237, 336 | 0.16 | 0 | 4, 11, 36 |
|  | Release | 303 / 461 | 371 / 635 | 565 / 1,180 | 189, 397, 324 | 0.21 | 0 | 9, 9, 62 |
|  | New | 251 / 373 | 332 / 598 | 496 / 934 | 272, 185, 334 | 0.26 | 0 | 1, 5, 56 |
|  | Release | 226 / 381 | 266 / 420 | 860 / 1,475 | 377, 177, 446 | 0.16 | 0 | 0, 3, 37 |
| 12 writers, `cloud` | New | 346 / 5,931 | 418 / 5,997 | 836 / 6,291 | 367, 7,143, 383 | 1.11 | 25,563 | 10, 21, 59 |
|  | Release | 344 / 463 | 391 / 510 | 502 / 745 | 246, 241, 471 | 0.90 | 0 | 0, 13, 38 |
|  | New | 434 / 586 | 496 / 700 | 643 / 1,081 | 291, 274, 397 | 1.01 | 0 | 0, 57, 45 |
|  | Release | 338 / 504 | 387 / 553 | 1,417 / 3,228 | 244, 240, 549 | 0.90 | 0 | 0, 6, 50 |
|  | New | 434 / 618 | 492 / 676 | 1,090 / 1,720 | 233, 270, 537 | 0.91 | 0 | 29, 11, 44 |
|  | Release | 330 / 444 | 383 / 498 | 635 / 1,376 | 242, 307, 367 | 0.90 | 0 | 0, 14, 51 |
| All write, `cloud` | New | 47,186 / 63,701 | 47,710 / 64,225 | 52,167 / 69,206; **failed** | 12,386, 12,452, 15,270 | 2.14 | 2,237,575 | 0, 61, 52 |
|  | Release | 422 / 725 | 475 / 778 | 807 / 1,450 | 795, 465, 623 | 2.08 | 0 | 0, 15, 41 |
|  | New | 11,862 / 24,379 | 12,321 / 24,904 | 14,090 / 26,477 | 14,287, 14,811, 14,352 | 2.57 | 1,035,958 | 1, 48, 38 |
|  | Release | 422 / 823 | 487 / 889 | 1,130 / 2,376 | 489, 729, 950 | 2.05 | 0 | 3, 7, 63 |
|  | New | 55,575 / 66,847 | 55,575 / 66,847 | 55,575 / 66,847; **failed** | 2,753, 2,687, 2,146 | 2.79 | 326,365 | 10, 64, 41 |
|  | Release | 485 / 897 | 557 / 967 | 995 / 2,212 | 999, 487, 684 | 2.10 | 0 | 9, 8, 40 |
| One bucket, `cloud` | New | 352 / 774 | 424 / 848 | 954 / 2,540 | 1,204, 647, 901 | 1.07 | 0 | 0, 5, 47 |
|  | Release | 371 / 573 | 438 / 643 | 705 / 1,196 | 737, 594, 807 | 1.05 | 0 | 1, 10, 45 |
|  | New | 346 / 494 | 410 / 561 | 582 / 967 | 326, 610, 475 | 1.07 | 0 | 5, 5, 56 |
|  | Release | 369 / 623 | 442 / 692 | 922 / 3,555 | 651, 717, 1,012 | 1.04 | 8 | 0, 6, 68 |
|  | New | 389 / 557 | 459 / 627 | 664 / 1,044 | 367, 659, 561 | 1.08 | 0 | 0, 39, 50 |
|  | Release | 381 / 606 | 451 / 680 | 786 / 2,130 | 518, 602, 1,004 | 1.05 | 0 | 2, 23, 53 |
| Pool of 18, `express` | New | 285 / 434 | 322 / 475 | 375 / 537 | 285, 401, 350 | 0.11 | 0 | 18, 31, 59 |
|  | Release | 229 / 502 | 264 / 553 | 330 / 709 | 293, 291, 416 | 0.12 | 0 | 1, 12, 33 |
|  | New | 197 / 324 | 241 / 367 | 279 / 453 | 186, 184, 438 | 0.11 | 0 | 3, 10, 30 |
|  | Release | 249 / 414 | 291 / 453 | 350 / 709 | 198, 432, 459 | 0.12 | 0 | 0, 21, 31 |
|  | New | 200 / 301 | 241 / 340 | 272 / 403 | 218, 249, 326 | 0.11 | 0 | 1, 21, 34 |
|  | Release | 229 / 313 | 264 / 346 | 311 / 442 | 202, 186, 291 | 0.12 | 0 | 3, 17, 29 |
| Pool of 18, `cloud` | New | 299 / 913 | 340 / 954 | 432 / 1,147; no result | 1,319, 401, 635 | 0.51 | 10,901 | 1, 27, 50 |
|  | Release | 340 / 463 | 381 / 504 | 440 / 598 | 420, 297, 385 | 0.53 | 156 | 7, 19, 45 |
|  | New | 274 / 506 | 313 / 545 | 369 / 623 | 261, 346, 721 | 0.51 | 5,665 | 2, 15, 48 |
|  | Release | 340 / 449 | 379 / 485 | 436 / 586 | 264, 297, 375 | 0.53 | 0 | 0, 46, 22 |
|  | New | 352 / 7,307 | 391 / 7,373 | 485 / 7,438 | 7,602, 553, 688 | 0.36 | 89,795 | 7, 11, 55 |
|  | Release | 332 / 449 | 371 / 485 | 432 / 647 | 274, 266, 453 | 0.52 | 0 | 2, 4, 48 |

### The table again

Each column is the new build's run with the middle p99. The pool's on `cloud` is no result, and the run in which all write failed. Unlike in the first table, a replica's shares include the 12 writers.

|  | 12 writers, `express` | 12 writers, `cloud` | All write, `cloud` | One bucket, `cloud` | Pool of 18, `express` | Pool of 18, `cloud` |
|---|---|---|---|---|---|---|
| **Visible everywhere** | **469 / 836** | **1,090 / 1,720** | **55,575 / 66,847** | **664 / 1,044** | **279 / 453** | **432 / 1,147** |
| The limit | 143 / 216 | 166 / 245 | 166 / 245 | 170 / 256 | 143 / 216 | 166 / 245 |
| Times the limit, at the p99 | 3.9 | 7.0 | 272.8 | 4.1 | 2.1 | 4.7 |
| Saved in US-East | 152 / 219 | 173 / 233 | 494 / 2,753 | 248 / 367 | 152 / 186 | 205 / 1,319 |
| Saved in London | 157 / 465 | 175 / 270 | 446 / 2,687 | 328 / 659 | 152 / 184 | 201 / 401 |
| Saved in Sydney | 266 / 295 | 311 / 537 | 557 / 2,146 | 397 / 561 | 274 / 438 | 317 / 635 |
| The first other replica shows it | 287 / 424 | 434 / 618 | 55,575 / 66,847 | 389 / 557 | 197 / 324 | 299 / 913 |
| Half of the replicas do | 350 / 606 | 492 / 676 | 55,575 / 66,847 | 459 / 627 | 241 / 367 | 340 / 954 |
| 90% do | 410 / 700 | 537 / 717 | 55,575 / 66,847 | 532 / 709 | 266 / 430 | 391 / 1,008 |
| The long tail | 43 / 367 | 545 / 1,171 | 0 / 5,616 | 120 / 498 | 6 / 94 | 22 / 487 |
| A warm read | 2 / 17 | 2 / 67 | 2 / 79 | 2 / 97 | 2 / 90 | 3 / 897 |
| A cold read in Sydney | 11 / 61 | 44 / 1,262 | 406 / 614 | 239 / 360 | 13 / 190 | 36 / 106 |
| The replicas' machines: computing, % | 22 | 22 | 26 | 19 | 10 | 10 |
| Sending | 16 | 15 | 20 | 12 | 8 | 9 |
| Waiting for the disk | 0 | 0 | 0 | 0 | 0 | 0 |
| Waiting for the host | 13 | 15 | 16 | 11 | 9 | 17 |
| Idle | 50 | 48 | 39 | 57 | 72 | 63 |
| A replica: computing, in the kernel, waiting for a core, % | 11, 2, 6 | 11, 2, 7 | 13, 3, 15 | 10, 2, 5 | 47, 9, 1 | 48, 10, 1 |
| The machine most often last for the slowest 1%; what its host took | 43%; 4% | 100%; 30% | 100%; 1% | 67%; 18% | 17%; 30% | 47%; 8% |

- **A pool gained about 40 to 80 ms at the median** in its better runs, and on [quiet cores](#on-one-quiet-machine) in all. But on `cloud` each of its three runs here had failed attempts, up to 89,795. The release had 156, in one run.
- **300 replicas gained nothing that these runs can show.** With 12 writers on `cloud`, half of the replicas showed the typical write after 418 to 496 ms, against 383 to 391 in the release. Tides stayed 70 ms apart on `express`, where we counted them.
  The gatherer's GETs of segments waited for a connection about 40 times a second there, and never in the release.
- **With one bucket, Sydney's typical save is quicker:** 393 to 401 ms, against 426 to 465.
- **The machines still mostly wait.** The slowest 1% are mostly last on one or two machines.

### A quorum in which all write collapsed

**It did so in all three runs of the new build, and in none of the release.** It began in the warm-up, or just after it. The gatherer found its requests slow or failing, and gave way. Six or seven takeovers followed, some by replicas,
and at times only one to three tides a second were shown. GETs rose from about 45,000 a second to 61,000, and new connections to 3,000.

**Two of the runs failed, with 2,765 and 315,822 writes counted as lost.** Those are saved writes that no replica showed within 30 s after the load. No replica had caught up, so no row was read back.
They may only have been late, as in the third run, which caught up and lost none. **That was not checked,** and the stores are gone.

The cause is not known. In each of the three, the host of a store of segments and tides took 48 to 64%, against 7 to 15% in the release's runs. All three buckets shared those stores, so all were slow at once.
The release [also collapsed](#what-went-wrong) on such stores, and `79223a66` held in its one run, where a store lost 30%. But the new gatherer also fetched 6,400 to 8,700 segments a second, against the release's 2,300, which may have overloaded them.
[A store that was slow on purpose](slow-stores.md) later showed a cause.

### On one quiet machine

The same two builds ran in turn on 32 cores whose host took under 1%, with [the peak's load](../docs/performance.md#the-peaks-load). The new build's figures are among [the past runs](past-runs.md#the-performance-page-of-b3172930). No request failed, and nothing was wrong or lost.

| A quorum | The release's p50 | Its p99 | The new p99 | The release's saved p99, the middle of three | Its dollars |
|---|---|---|---|---|--:|
| Pool of 18, `express` | 289, 291, 289 | 369, 371, 369 | 350, 315, 326 | 173, 159, 266 | 0.13 |
| Pool of 18, `cloud` | 410, 424, 444 | 510, 520, 565 | 522, 420, 432 | 250, 238, 354 | 0.55 |
| 90 replicas, 12 writers, `express` | 342, 295, 293 | 557, 479, 479 | 528, 391, 602 (no result) | 159, 147, 268 | 0.13 |
| The same on `cloud` | 430, 428, 432 | 549, 606, 573 | 721, 557, 696 (no result) | 243, 234, 360 | 0.66 |

A pool's p99 fell by 12 and 17% at the median run, and not by half. With 90 replicas the new build takes 12% more CPU, on a machine that is then 88% busy. Its p99 was worse in three of the six pairs of runs, and its saves are slower.

### What stands in the way

1. **The way to the first reader,** which is still three quarters of a pool's time. On `express` that takes 182 ms at the median, where the limit for the *last* reader is 143.
2. **One slow machine,** which sets the p99 of the whole fleet. Nothing repeats or moves a slow writer's or reader's work.
3. **A store that is slow for all,** which turns into takeovers.

**Not run:** one bucket on `standard`, `harsh`, runs without races, the other traffic on the new build, and 1,000 replicas. Those need about 80 machines, and on these hosts the result would have been the worst host's.

## Losing a region

US-East was killed with its bucket for 17 s, with 12 writers on `cloud`. **Writes showed within 6 s after the loss, but the return took over 10 s.**

| One run each | `79223a66` | `17d3f248` |
|---|---|---|
| The slowest write showed after | 5.0 s | 5.8 s |
| The last replica of US-East was current after | 18.5 s | 13.1 s |
| The slowest write meanwhile showed after | 13.7 s | 17.7 s |
| Failed attempts at healthy replicas, nearly all after the return | 26,564 | 45,767 |

Both builds came before [the cheaper catching up](losing-a-region.md).
Replicas that had become ready fell behind again, while the others caught up. Their hosts took up to 49% then, and all catching up passes the fronts, so the setting has a part in this.

## Other traffic

This is `79223a66` with one bucket on `cloud`, 300 replicas and the full rates, one run each. The traces have 10 million rows (`results` has 2 million), and last 20 s with no warm-up.
The target is a visible p99 of 1,000 and no failure. **Only `return` met it.** No write was lost, and no checked answer was wrong.

| | Half of the replicas | The last | Failed attempts | A replica's cores | Its downloads, MiB a second | GETs of files a second | Dollars |
|---|---|---|--:|--:|--:|--:|--:|
| `return` | 453 / 582 | 565 / 954 | None | 0.11 | 1.2 | 11,500 | 1.05 |
| `cold-start` | 489 / 655 | 623 / 1,278 | None | 0.13 | 1.3 | 17,900 | 1.23 |
| `cache` | 565 / 901 | 934 / 2,056 | None | 0.13 | 2.4 | 13,200 | 1.34 |
| `jobs` | 541 / 1,065 | 5,014 / 8,520 | 55,115 | 0.22 | 6.6 | 28,900 | 2.27 |
| `social` | 655 / 11,076 | 15,729 / 25,035 | 962,646 | 0.23 | 4.7 | 50,400 | 2.21 |
| `results` | 6,980 / 31,457 | 35,127 / 47,186 | 2.5 million | 0.17 | 15.6 | 33,500 | 5.54 |

- **`cold-start`** was over the target only in its first two seconds, in Sydney. **`cache`** was last on two machines whose hosts took 66 and 67%.
- **`jobs`, `social` and `results` are limited by cold reads.** Half to 95% of their reads were cold, since each of 300 replicas fills a cache of its own. In `social` that is more than one GET for each read that was served.
- **Those three also overloaded the setting, so they do not show the engine's own limit.** With one bucket, only the eight machines of US-East have a front. Those that we looked at sent 150 MB a second in `social`, and 300 to 370 in `results`.
  `results` needs 24 MB a second for each replica, which is 900 for each front. In `jobs` and `social`, one or two machines in Sydney were last for nearly every write.
- They do show that **a replica whose cold reads fill its path to the store also stops following the tides,** and then refuses writes as `not_ready`: 33 replicas in `jobs`, and 50 in `social`. We did not separate the path from the machines' CPU.

## What went wrong

- **15 machines were too few on these hosts.** They were 62% busy on average and 87% at worst, counting what the hosts took. With 12 writers, the visible time was 504 / 1,319 on `express` and 709 / 1,237 on `cloud`.
  We had first replaced the machines that lost the most.
- **We first gave the stores of segments and tides the worst of the chosen machines,** whose hosts took up to 55%. With 12 writers on `express`, the new build had 446 / 918, 5,833 / 15,466 and 823 / 5,636,
  and the release 360 / 590 and 25,952 / 37,749. Its third run was stopped. Nothing was lost. We then changed the order and began again, so these runs are not in the table.
- **The first run began before its import had ended,** by our mistake. The database was empty, and the benchmark rightly failed it, with 370,625 wrong answers.
- **An import into a quorum sends stalled uploads again, which stalls the others.** On a link of about 170 MB a second it did so 1,418 times, up to eight times for one file of 33 MB.
  Two such imports took 744 and 928 s, and one into a single bucket 500 s.
