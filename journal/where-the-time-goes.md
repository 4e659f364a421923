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

## Losing a region

US-East was killed with its bucket for 17 s, with 12 writers on `cloud`. **The loss met its target, and the return did not.**

| | `79223a66` | Target |
|---|---|---|
| The slowest write showed after | 5.0 s | 6 s |
| Failed at healthy replicas during the loss | None | None |
| The last replica of US-East was current after | 18.5 s | 10 s |
| The slowest write meanwhile showed after | 13.7 s | Unnoticed |
| Failed at replicas that were ready again | 26,564 | None |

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
- **The first run began before its import had ended,** by our mistake. The database was empty, and the benchmark rightly failed it, with 370,625 wrong answers.
- **An import into a quorum sends stalled uploads again, which stalls the others.** On a link of about 170 MB a second it did so 1,418 times, up to eight times for one file of 33 MB.
  Two such imports took 744 and 928 s, and one into a single bucket 500 s.
