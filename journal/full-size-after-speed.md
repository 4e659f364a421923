# The main job at full size, after the work on threads and requests

## The question

**At 300 replicas, 400 million rows, and 30,000 writes and 60,000 reads a second, how soon does the new build show a write, against `3a2dad47`? Where does the time go, and do faults still triple the requests?**

One machine cannot answer that. 300 replicas at that load need 39 cores, and the load and the stores need more.

## The answer

- **When all 300 write, the typical write shows 20 to 110 ms sooner.** With 12 writers or a pool it shows no sooner, and the p99 was worse in all six pairs of runs. No layout meets its target.
- **A paused gatherer and stalled stores no longer set off more faults.** GETs rose by a third and by a half, and no attempt failed.
- **The loss of a region is no better.** One takeover still set off others, GETs rose 2.5 times, and the slowest write took 24.5 s.

The benchmark counts all 27 runs that began as results. No saved write was lost, and none of 14.2 million checked answers was wrong.

## The setting

"New" is `978017b9`, and "old" is `3a2dad47`, which imported the rows. Both ran with default threads, under the benchmark and store of `8e67f48d`. Each run began with a fresh copy of the imported database.

The replicas had 24 virtual machines of 8 cores, a pool 18 of them, and each compactor one more. Each region had two stores of 4 cores for segments and tides, and two of 2 cores for files.
One bucket ran at the same time on a second such set, and had all twelve of its stores. No machine was chosen or replaced for its speed. The machines' traffic passes tunnels that use their cores, and their processors can differ by a factor of two.

[The scale page](../docs/scale.md#the-peak) has the command. The import had `--compactors 0`, since otherwise a compactor took 27 s to start in a small trial. It took 619 s for the quorum, and 475 s for one bucket. All of this used 237 core-hours.

## Every run

Times are in ms, as **typical (p50) / slowest 1% (p99)**. The runs are in their order, all on `cloud`. None had a takeover. Failed attempts include the warm-up.

| Layout | Build | First replica | Half | The last | Saved p99 in US-East, London, Sydney | Dollars | Failed attempts | A replica's cores | Hosts took, %: gatherer, worst store of segments, worst share |
|---|---|---|---|---|---|--:|--:|--:|---|
| A quorum, all write | Old | 399 / 510 | 442 / 553 | 516 / 692 | 532, 485, 510 | 1.40 | 0 | 0.13 | 1, 12, 38 |
|  | New | 367 / 481 | 414 / 528 | 477 / 643 | 506, 453, 485 | 1.47 | 0 | 0.13 | 0, 17, 35 |
|  | Old | 408 / 528 | 459 / 582 | 557 / 836 | 598, 496, 514 | 1.39 | 0 | 0.13 | 13, 24, 41 |
|  | New | 369 / 481 | 416 / 528 | 481 / 623 | 520, 457, 481 | 1.49 | 141 | 0.13 | 13, 7, 36 |
|  | Old | 401 / 524 | 446 / 569 | 518 / 1,614 | 705, 506, 504 | 1.40 | 0 | 0.13 | 5, 5, 43 |
|  | New | 371 / 485 | 412 / 528 | 485 / 700 | 518, 489, 477 | 1.48 | 0 | 0.13 | 1, 7, 27 |
| A quorum, 12 writers | Old | 291 / 395 | 340 / 444 | 397 / 514 | 245, 223, 358 | 0.97 | 0 | 0.11 | 1, 24, 24 |
|  | New | 285 / 467 | 336 / 518 | 410 / 647 | 618, 222, 375 | 0.96 | 0 | 0.11 | 1, 38, 18 |
|  | Old | 303 / 2,277 | 354 / 2,327 | 453 / 2,507 | 3,113, 317, 365 | 0.96 | 11,474 | 0.11 | 3, 46, 40 |
|  | New | 322 / 2,671 | 365 / 2,720 | 455 / 2,933 | 3,588, 350, 647 | 1.04 | 7,012 | 0.12 | 3, 35, 19 |
|  | Old | 299 / 399 | 344 / 444 | 403 / 545 | 262, 241, 354 | 0.98 | 0 | 0.11 | 3, 21, 25 |
|  | New | 287 / 440 | 336 / 489 | 406 / 635 | 253, 248, 444 | 0.97 | 0 | 0.11 | 4, 37, 24 |
| A quorum, a pool of 18 | Old | 303 / 401 | 340 / 436 | 362 / 465 | 249, 248, 367 | 0.53 | 0 | 0.52 | 34, 23, 9 |
|  | New | 295 / 395 | 330 / 428 | 358 / 524 | 283, 250, 352 | 0.55 | 0 | 0.62 | 30, 42, 13 |
|  | Old | 322 / 436 | 346 / 457 | 375 / 498 | 250, 274, 371 | 0.53 | 0 | 0.52 | 33, 25, 22 |
|  | New | 340 / 455 | 369 / 481 | 410 / 545 | 383, 274, 362 | 0.54 | 0 | 0.61 | 34, 34, 30 |
|  | Old | 338 / 451 | 362 / 475 | 399 / 532 | 377, 256, 375 | 0.53 | 0 | 0.55 | 33, 38, 15 |
|  | New | 340 / 459 | 371 / 485 | 412 / 541 | 436, 276, 377 | 0.54 | 0 | 0.61 | 26, 46, 59 |
| One bucket, all write | Old | 412 / 522 | 475 / 590 | 598 / 737 | 336, 412, 487 | 1.08 | 0 | 0.11 | 0, 51, 48 |
|  | New | 322 / 436 | 383 / 500 | 489 / 623 | 322, 401, 463 | 1.09 | 0 | 0.12 | 1, 11, 25 |
|  | Old | 373 / 483 | 438 / 549 | 545 / 672 | 328, 418, 463 | 1.07 | 0 | 0.11 | 0, 14, 41 |
|  | New | 328 / 444 | 389 / 506 | 498 / 623 | 324, 399, 465 | 1.08 | 0 | 0.11 | 1, 19, 32 |
|  | Old | 375 / 481 | 436 / 545 | 545 / 676 | 334, 408, 467 | 1.07 | 0 | 0.11 | 1, 26, 40 |
|  | New | 330 / 455 | 393 / 520 | 522 / 692 | 332, 406, 498 | 1.08 | 0 | 0.12 | 1, 29, 57 |

- **The gain is on the way to the first reader:** 30 to 40 ms in a quorum in which all write, for 6% more dollars, and 45 ms or more with one bucket.
- **We cannot tell whether the worse p99s with few writers and a pool are the build's.** In five of those six pairs, the worst store of segments lost more to its host in the new build's run. A quiet machine has to decide that.
- **One of 12 writers can still be overloaded with no fault.** In the second pair, one replica refused writes for about 5 s in each build, with "too much work in progress". That was not traced. Each of those runs also gave up one write, which had not been saved.
- The 141 failures with all writing were reads that one replica refused within 85 ms of the warm-up.
- **The old pool did not fail this time,** as it had [on busier hosts](#the-runs-of-3a2dad47). So these runs do not show what more threads gain. They show that the new pool takes about 15% more CPU.

## Where the time goes

Each column is the new build's run with the middle p99. [The limit](where-the-time-goes.md#before-the-work-on-latency) is the distances and the store's service times alone.
The shares of time are the kernel's counters over the measured 25 s, as on that page. The load is steady, so they hold up to the 90% too.

|  | A quorum, all write | A quorum, 12 writers | A quorum, a pool of 18 | One bucket, all write |
|---|---|---|---|---|
| **Visible everywhere** | **477 / 643** | **410 / 647** | **412 / 541** | **489 / 623** |
| The limit | 166 / 245 | 166 / 245 | 166 / 245 | 170 / 256 |
| The limit with a gatherer | 203 / 297 | 203 / 297 | 203 / 297 | 200 / 296 |
| Times the limit, at the p99 | 2.6 | 2.6 | 2.2 | 2.4 |
| Saved in US-East | 381 / 506 | 177 / 618 | 195 / 436 | 241 / 322 |
| Saved in London | 358 / 453 | 171 / 222 | 197 / 276 | 319 / 401 |
| Saved in Sydney | 406 / 485 | 293 / 375 | 299 / 377 | 389 / 463 |
| The first other replica shows it | 367 / 481 | 285 / 467 | 340 / 459 | 322 / 436 |
| Half of the replicas do | 414 / 528 | 336 / 518 | 371 / 485 | 383 / 500 |
| 90% do | 442 / 557 | 365 / 549 | 399 / 516 | 451 / 569 |
| The long tail, from 90% to the last | 28 / 161 | 35 / 181 | 9 / 59 | 35 / 112 |
| A warm read | 2 / 12 | 2 / 18 | 2 / 74 | 2 / 7 |
| A cold read in Sydney | 35 / 99 | 33 / 93 | 33 / 101 | 236 / 301 |
| The replicas' machines: computing, % | 23 | 22 | 10 | 20 |
| Sending (kernel time and interrupts) | 16 | 16 | 8 | 13 |
| Waiting for the disk | 0 | 0 | 0 | 0 |
| Waiting for the host | 5 | 4 | 6 | 5 |
| Idle | 56 | 58 | 76 | 63 |
| A replica: computing, in the kernel, waiting for a core, % of a core | 10.9, 2.4, 3.8 | 10.0, 2.3, 3.6 | 51.4, 11.1, 3.8 | 9.7, 2.0, 1.5 |
| The gatherer's cores | 1.5 | 1.6 | 1.6 | 1.6 |
| Writes for which Sydney was last | 92% | 55% | 19% | 87% |
| The machine most often last for the slowest 1%; what its host took | 95%; 35% | 53%; 4% | 36%; 59% | 22%; 9% |

**The machines mostly wait,** for a store or for the next segment or tide. Two thirds or more of a typical write's time pass before the first other replica shows it.

**Why the last were last.** With 300 replicas, it is mostly distance for the typical write, since Sydney is usually last. For the slowest 1% it is often a slow machine, as with all writing, where one machine was last for 95% of them.
With 12 writers it was not the host: the machine that was last most often lost only 4%. It ran a writer, and saves in US-East were slow in that run. In a pool, the gatherer's host took a quarter to a third in every run.

### What stands in the way

1. **The way to the first reader.** At the p99 it alone takes longer than a pool's whole target, and about as long as that of 12 writers. When all write, a save in US-East takes about 380 ms, against 177 with 12 writers.
2. **A slow machine.** With all writing, 90% of the replicas have a p99 of 557 to 565 against the target of 550, and the last adds 60 to 135 ms.
3. **A reader's work has not shrunk.** A replica takes 0.13 core in both builds when all write, and the aim is 0.07.

## Faults

Each is one run of the new build, in a quorum on `cloud` in which all 300 write. The fault began 5 s after the warm-up. The fleet usually sends 45,000 GETs a second. The old build's figures are from [its earlier runs](#the-runs-of-3a2dad47), on busier hosts.

| Fault | The slowest write, s | Old | Takeovers | Old | Failed attempts | Most GETs a second | Old | Hosts took, %, as above |
|---|--:|---|--:|---|--:|--:|--:|---|
| The gatherer is paused for 20 s | 3.7 | 4.5 to 16.4, on `standard` | 1 | 1 to 4 | 0 | 59,000 | 138,000 | 1, 15, 43 |
| All stores of segments stall for 20 s | 3.6 | 23.0 | 0 | 3 | 0 | 70,000 | 112,000 | 1, 11, 28 |
| US-East is killed for 30 s | **24.5** | 19.0 and 5.4 | **3** | 4 and 1 | **359,071** | **114,000** | 111,000 | 0, 48, 45 |

**The pause.** London gathered 2.1 s after it began. The role returned to US-East at the end of the load, which the benchmark did not count as a takeover.

**The stalls.** GETs were above their usual rate for about 5 s, and then fell to about 30,000. Recovery is slow: for 7 s after the stalls, PUTs stayed under half of their usual rate, and the p99 at 1.5 to 2.1 s. It was back within 1.5 times its usual value after 11 s.

**The region.** The logs show this, in seconds after the kill:

| When | What happened |
|--:|---|
| 4.2 | London's compactor gathers. The first writes show after about 5.7 s. |
| 9.2 | It says "requests fail or are slow" of **one log**, and offers its place. It does so twice more, naming eight. |
| 15.2 | It is sealed, and a replica in London gathers 2.3 s later. From 9 s until after the return, the typical write takes 5 to 9 s. |
| 22 to 30 | Nine live replicas find their logs sealed. |
| 30 | US-East returns. GETs had reached 81,000 a second, and now reach 114,000. |
| 36 | US-East's compactor gathers, after the replica has offered its place too. |
| 51 | The last replica of US-East is current, 20.8 s after the return. |

304,489 of the failures were reads that timed out, at 104 replicas. Cold reads still had a p99 of 10 s when the load ended, 30 s after the return.

**The setting has a part in this.** The host of one of London's two stores of segments took 40 to 54% throughout, and the quorum then needs London for every write. One machine in Sydney, whose host took 45%, was last for the whole slowest 1%.
US-East's two stores of files were over 90% busy in the last 15 s. But a slow store is no reason to replace a gatherer with another that uses the same store.

**A pair of runs on `express` never began, by our mistake.** That profile uses buckets with other names, so it needs its own import. Both builds rightly said that there was no database.

**Not run:** `standard`, faults with 12 writers, repeats of the faults, and each change alone.

## The runs of `3a2dad47`

These eleven runs came before the work. **The question was whether that build carries the peak, whether it still collapses on slow stores, and whether writes are then lost or only late.**
The healthy fleet held, no saved write was lost, and none of 11.8 million checked answers was wrong. But single faults broke the promised deadlines.

The machines were laid out as above, with a quorum on `cloud`. The hosts took 18% of the average machine, and 40 to 75% of the worst. Each figure is one run, so a difference of 100 ms means little.

| | 300 that all write | A pool of 18 | The pool with `--threads 3` |
|---|---|---|---|
| **Visible everywhere** | **610 / 905** | **590 / 4,620** | **381 / 586** |
| Times the limit of 245, at the p99 | 3.7 | 19 | 2.4 |
| Saved in US-East | 426 / 553 | 393 / 590 | 199 / 287 |
| Saved in Sydney | 430 / 598 | 537 / 5,964 | 315 / 594 |
| The first other replica shows it | 418 / 561 | 440 / 4,522 | 293 / 475 |
| Half of the replicas do | 465 / 610 | 485 / 4,555 | 334 / 516 |
| 90% do | 500 / 655 | 545 / 4,588 | 365 / 569 |
| Failed attempts | 0 | 63,356, nearly all 429s | 4,681, at one replica within 2 s |
| Dollars for a million writes | 1.40 | 0.27 | 0.51 |
| A replica's cores | 0.125 | 0.48 | 0.68 |

The machines of the 300 replicas spent 20% of their time computing, 15% in the kernel, none on the disk and 18% waiting for the host, and were idle for 47%.
The long tail was 100 / 356: three machines whose hosts took 37 to 49% were last for 95% of the writes. The pool failed beside idle cores, because a replica had one thread.

| Fault | The slowest write, s | Takeovers | Failed attempts | Most GETs a second; usually 43,000 |
|---|---|---|---|---|
| The gatherer is paused, on `standard`, twice | 4.5 and 4.8 | 1 each | 0 | 138,000 |
| The same, in a run of 11 minutes | 16.4 | 4 | Thousands | 121,000 |
| It is killed, in that run | 6.3 | 1 | Some timeouts | |
| All stores of segments stall for 20 s | 23.0 | 3 | 55,052 | 112,000 |
| One of the six stalls for 40 s | 2.4 | 0 | 0 | 57,000 |
| US-East is killed for 30 s, twice | 19.0 and 5.4 | 4 and 1 | 353,804 and 261,536 | 111,000 |
| The same with 12 writers | 11.7, and 13.3 after the return | 1 | 137,480 | 107,000 |
| Every bucket is cut off for 20 s | Saves resumed 8 s after the cut | 1 | | 105,000 |

The long run was on `standard`, and was marked as failed only because three clocks drifted by 29 to 33 ms. In it, nine replicas were current 6.3 s after a pause of ten minutes, and killing thirty did no harm.
The typical replica grew from 193 to 251 MiB, and the largest to 581, with `--memory 256MiB`.

A successor offered its place for trouble with two logs in 300, which set off more takeovers. Late tides tripled the requests. For 40 s after US-East returned, its cold reads took up to 15 s, in part because a store of files was full.
With 12 writers, the eight that remained refused 45,000 writes.
