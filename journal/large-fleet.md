# A large fleet with few writers

**A few tides in a thousand set the p99, and a second, much later HEAD from the farthest readers takes them out of it.**
With 90 replicas and CPU to spare, the visible p99 on `cloud` fell from 471 to 552 ms to about 450. A replica's CPU fell by only 4%.

## The problem

[After the work on latency](where-the-time-goes.md#on-one-quiet-machine), 90 replicas with 12 writers seemed no quicker than the release `4b6f65b7`, and took 12% more CPU.

Unless stated, runs are real processes on 32 cores, without link-time optimisation: a quorum on `cloud`, 90 replicas, 12 writers, 30,000 keyed writes a second and 4 million rows.
They measured for 14 s, and the variants took turns. Times are in ms. No run gave a wrong answer or lost a write. ‡ marks a run that is no result, because its load was late.

## The extra CPU did not show again

These had 60,000 reads a second, which fill 88% of the machine. The host was quiet in the first run of each row, and busier in each later one.

| | Visible p50 | p99 | Saved in Sydney, p99 | Cores of the replicas | PUTs; GETs a second |
|---|---|---|---|---|---|
| `4b6f65b7` | 448, 446, 454‡ | 671, 638, 626‡ | 380, 370, 395 | 17.4 to 17.7 | 2,240; 19,300 |
| `290b88bb` | 382‡, 389, 477‡ | 518‡, 548, 983‡ | 395, 491, 901 | 17.8 to 18.0 | 1,450 to 1,770; 21,700 |
| With direct reads, a gap of 50 ms and half the polls | 374, 421‡, 460‡ | 561, 651‡, 864‡ | 360, 593, 753 | 17.3 to 17.7 | 1,510 to 1,920; 20,800 |
| And no racing segments | 382, 389‡, 399‡ | 514, 573‡, 577‡ | 376, 403, 421 | 17.3 to 17.5 | 1,560; 21,100 |

So the difference was 2%. The `--release` profile of `4b6f65b7` has fat link-time optimisation, which was switched off here. That may explain the earlier 12%, but how that build was made is not recorded.

**On a full machine the p99 follows the host.** Saves and warm reads grow with it, so the writers probably queue for cores: each takes 0.4, and a reader 0.165. The last row was the steadiest, but it ran at other moments, so that proves little.

## What set the p99

With 18,000 reads a second, each replica has its share of the peak, and a third of the machine is idle. Most seconds then had a p99 near 450, and a few had 600 to 700.
One to four readers, all in Sydney, were last in those seconds, by about 170 ms.

**The first guess was a wait for a connection. It was wrong:** in six runs, no reader's request for a tide to a far place waited. Ten more spare connections were not kept.

170 ms is what a miss at the witness costs, since the tide that acknowledges the missed one comes that much later. A reader's last HEAD allowed for one and a half times the announced jitter.
About 0.4% of the tides seem to land later than that. Each holds up the next three, so together they are over 1% of the writes. Virtual time hides this, since no gatherer stalls there. The misses themselves were not counted.

So a reader in the farthest region that has earned one or two [extra requests](reading-tides.md) now sends its first HEAD when the tide is due, and another 60 ms later.
That moves its second HEAD, or adds one if it had only one. A pool's longer bursts are unchanged. The delay is fixed, because a stall does not shrink with the jitter.

| 32 s each, at `d0007e6f` | Without it | With it |
|---|---|---|
| Visible p50 | 362, 354, 360 | 356, 356, 356 |
| p99 | 552, 471, 471 | **448, 452, 454** |
| p99.9 | 651, 561, 582 | 510, 520, 506 |
| GETs and HEADs a second | 20,700 | 21,100 |
| Dollars for a million writes | 0.68 to 0.70 | 0.70 to 0.71 |

It was not run with 300 replicas or on `express`. There it adds two requests to each of Sydney's tides, so the target of four is further away.

## What each request buys

Single runs of 16 s on virtual time, with `experiments/visible --reads`, before that change. Two runs of one build differ by about 15 ms at the p99.

| | Visible p50 / p99 | Saved p99 | Requests for tides a second: US-East, London, Sydney | Dollars |
|---|---|---|---|--:|
| `79223a66`, for 10 s | 415 / 524 | 254, 249, 360 | 111, 99, 100 | 0.43 |
| `290b88bb`, whose tide gap is 42 ms | 344 / 434 | 205, 202, 317 | 130, 116, 168 | 0.68 |
| **A gap of 50 ms** | **343 / 436** | 206, 206, 314 | 112, 101, 163 | 0.64 |
| And no early GET outside Sydney | 341 / 449 | 204, 201, 319 | 112, 99, 164 | 0.64 |
| Or no extra request for tides | 368 / 463 | 204, 203, 315 | 111, 100, 101 | 0.61 |
| Or no racing segments | 353 / 466 | 239, 238, 359 | 112, 100, 160 | 0.50 |

- **The shorter tide gap bought nothing here,** so a reader now costs a tide 8 writes, and not 4. At the peak, a fleet of 80 or more keeps the long gap. The rule stays for a pool of 18, which gains 5 ms from it on `cloud`, and 10 on `express`.
- **Every other mechanism pays,** so none was deleted. Halving a segment's polls was not measured by itself, and was not kept.
- **London's 404s** were 12 to 14 a second for each reader on real processes, as in the release. They rose to about 50 in a small fleet on an overloaded machine, whose tides were late. That fits the 77 that were seen beside a slow gatherer.

## A reader's CPU

One profile of readers with 200 reads a second, and tides of 30,000 rows a second, on an overloaded machine. Only the shares mean anything.

| | % |
|---|--:|
| Requests for tides | 17 |
| Applying tides to the cached rows | 8 |
| The rest of following tides | 7 |
| Cold reads; of those, their GETs and decompressing the blocks of files | 29; 7 and 3 |
| All else: HTTP, cached reads and the runtime | 39 |

No function has over 4%. A cached read takes 20 µs on a saturated replica, and a reader of the fleet spends about 200 for each event, so most of its time is probably cold caches.
The target of 0.045 core would need a third less, and no item has that.

**`object_store` was 6% of it,** for paths, URLs, copies of requests and unused headers. [Plain reads now go around it](../crates/bucket/src/client/direct.rs), and every failure is still handed to it.
In one fleet of 156, with half of the replicas on each path, a replica took 99.9 ms a second in place of 103.7. That is **3.7% less**.

## More threads in a pool

[Earlier runs](replica-cpu.md#smaller-futures-and-more-threads) mixed replicas of one thread and of three, and had failed reads. Here a pool of 9 with 60,000 reads a second had only one kind.

| | Visible p50 / p99 | Warm read p99 | Saved in Sydney, p99 | A replica's cores | Failed |
|---|---|--:|--:|--:|--:|
| One thread | 335 / 450 | 72 | 372 | 0.81 | 0 |
| `--threads 3` | 309 / 393, 327 / 432 | 4, 11 | 323, 329 | 1.47 | 0 |

So three threads help, and the failures probably came from the replicas with one, which were nearly full. A request still takes 81 µs on one thread, against the target of 40.

## The merged code on a full machine

`4b6f65b7` and `cb39382b` ran in turn with 60,000 reads a second, on two hosts. **On the quiet one, the median run's p99 was 504 against 557, and the worst runs were alike.**

| | Visible p50 | p99 | Saved in Sydney, p99 | Cores of the replicas | Failed attempts | Seconds that the cores waited for the host |
|---|---|---|---|---|---|---|
| `4b6f65b7`, a quiet host | 424, 422, 444 | 578, 532, 557 | 371, 367, 360 | 17.4 | None | Under 1 |
| `cb39382b` | 397, 369, 373 | 586, 489, 504 | 393, 367, 369 | 17.7 to 18.0 | None | Under 1 |
| `4b6f65b7`, a busy host | 446, 483‡, 496‡ | 582, 885‡, 827‡ | 373, 741, 623 | 17.3 to 18.1 | None | 2, 10, 32 |
| `cb39382b` | 676‡, 627‡, 836‡ | 1,835‡, 1,319‡, 2,753‡ | 2,040, 1,057, 2,523 | 16.8 to 17.0 | 17,216, 106, 0 | 82, 78, 117 |

The busy host came first, and took about three cores in each turn of the new code. So those runs do not compare the builds. They leave open whether the new code suffers more from an equal shortage.

The runs on `express` that were to follow there did not start with either build: no compactor gathered. They reused a database that was imported for `cloud`, which may be the cause.

## An equal shortage, and the pool

`4b6f65b7` and `3948e5d8` ran in turn, both with the new benchmark and store, on 4 million rows and `cloud`, with 60,000 reads a second. Each run measured for 15 s, after 14 s of warm-up. None lost a write or gave a wrong answer.
To imitate a busy host, a process of the highest priority took a tenth of each core, in bursts of 20 to 80 ms.

| | Visible p50 | p99 | Saved in Sydney, p99 | Dollars | Failed attempts | Seconds that the real host took |
|---|---|---|---|---|---|---|
| A pool of 18, `4b6f65b7` | 422, 422, 434 | 522, 522, 537 | 352 to 356 | 0.54 to 0.55 | None | About 1 |
| `3948e5d8` | 338, 334, 338 | 432, 428, 436 | 334 to 336 | 0.58 to 0.60 | None | Under 1 |
| 90 replicas and the shortage, `4b6f65b7` | 639‡, 569‡, 602‡ | 1,139‡, 815‡, 983‡ | 831, 516, 659 | 0.61 to 0.65 | None | 11, 1, 11 |
| `3948e5d8` | 868‡, 496‡, 532‡ | 2,441‡, 791‡, 913‡ | 2,089, 696, 750 | 0.54 to 0.56 | 1,801, 0, 0 | 35, 2, 4 |

**The pool's p99 is 17% below the release's,** and misses its target of 380.
With the shortage every run is no result, since the load was short of CPU too. In the one pair with a quiet host, the two builds' p99s were alike, and the new build's saves were slower. Its worst run again had the busiest host, so the question is still open.
