# From a write to its tide

**Writes pay for the requests that make them show sooner.** [One budget](../crates/bucket/src/budget.rs) sets the push gap, the tide gap, a segment's racing PUTs and the gatherer's bursts of GETs.
With 12 writers in a quorum, the p99 until a write from Sydney is in a stored tide fell from 332 ms to 261.

## The problem

`experiments/visible --stages` splits a write's time. These are Sydney's writes, as p50 / p99 in ms, in a quorum on `cloud` with 12 writers and 30,000 writes a second.

| Stage | Before | Now | Roofline, by estimate | What sets it |
|---|---|---|---|---|
| Await push | 14 / 28 | The same | 13 / 25 | A gap of 25 ms |
| To the bucket | 130 / 189 | 112 / 148 | 100 | The ocean. A PUT takes effect within about 60 ms more. |
| The gatherer reads | 68 / 132 | 32 to 40 / 62 to 68 | About 15 / 30 | The quickest of many GETs, whose median is 26 ms |
| Await tick | 27 / 63 | 26 / 50, or 13 / 25 at the shortest gap | 13 / 25 | The tide gap |
| Encode | 11 / 20 | The same | Not studied | The experiment assumes it. |
| The tide's PUTs | 8 / 35, and 44 / 73 in one bucket | The same | 8 / 35 | One bucket stores the copy first. |

The gatherer waited 16 ms beyond the median and sent one GET, whose p99 is 85 ms. Segments are taken in order, so one slow request held up the next three.
A save also waits for the push that carries it, so a gap counted twice.

## The rule

Each stage may send one more request for every so many writes. So the price of a write rises by a bounded amount, and lateness earns no request.

| So many writes | Buy | It begins at |
|---|---|---|
| 70, or 30 far away. In a quorum 30, or 20 far away. | A push, down to a gap of 25 ms | 250 to 600 writes a second in a log |
| 50 within 25 ms, or 25 far away | An extra PUT of a segment that goes to another region, up to two. Six polls come with them. | 1,000 or 2,000 a second in a log |
| 3 in a segment, or more above 10,000 a second | A GET in the gatherer's burst, from 3 to 12. The burst begins at the median, and ends with a hit or after 70 ms. | 9 writes in a segment |
| 900, and 4 for each replica ([now](large-fleet.md#what-each-request-buys) 860 and 8) | A tide, down to a gap of 25 ms | About 19,000 a second in all |

It replaces the push gap's own rule. A tide's extra PUTs still follow its size, which is the same rule in bytes.
A square-root rule would give each millisecond the same price, and fits the old gaps well. But it makes a database with 300 writes a second dearer, so it was not built.

## What each change gains

Single runs of 6 s on virtual time, with 12 replicas that all write, and a tide gap of 50 ms. Runs differ by about 15 ms at the visible p99, and by 8 until the tide is stored.
The changes were switches in a trial build, whose bursts took 4 writes for a GET. Dollars are for a million writes.

| A quorum on `cloud` | Sydney's write is in a stored tide | Visible | Saved p99 | Dollars |
|---|---|---|---|--:|
| Before | 262 / 332 | 400 / 507 | 260, 255, 357 | 0.30 |
| Bursts of up to 7 GETs | 229 / 290 | 373 / 477 | The same | 0.32 |
| Up to 14 | 228 / 292 | 377 / 479 | The same | 0.33 |
| And beginning 10 ms sooner | 221 / 315 | 362 / 485 | The same | 0.34 |
| Bursts, gaps of 25 ms, and one extra PUT from Sydney | 215 / 264 | 362 / 445 | 230, 232, 358 | 0.40 |
| **Two from Sydney, one from the others, and polls** | **215 / 261** | **347 / 444** | **199, 198, 315** | **0.51** |
| Two from all, and polls of the own place | 213 / 263 | 369 / 463 | 194, 199, 316 | 0.58 |
| As the bold row with four polls, and a tide gap of 25 ms | 204 / 248 | 355 / 445 | 208, 201, 314 | 0.56 |
| Bursts and gaps, with no race of segments or tides | 241 / 311 | 387 / 492 | 234, 236, 358 | 0.27 |

| Visible p99, and dollars | Before | Bursts and push gaps | And racing segments | And a tide gap of 25 ms |
|---|---|---|---|---|
| A quorum on `harsh` | 572, 0.30 | 520, 0.36 | 497, 0.48 | |
| A quorum on `express` | 364, 0.08 | 353, 0.08 | 343, 0.12 | |
| One bucket on `cloud` | 579, 0.14 | | 509, 0.28 | 452, 0.30 |

- **Bursts are the cheapest gain:** 40 ms for $0.02. With 100 writes a second in each log they gave 8 to 25 ms.
- **The second extra PUT and the polls buy saves,** and little else. The targets of 180, 180 and 310 are missed by 20, 20 and 5 ms. Two gaps and the ocean already take 126 of the 180.
- **A shorter tide gap gained nothing in a quorum,** because the readers lost as much. Smaller tides get fewer extra PUTs, so they vary more, and readers wait longer.
- **Saves with 500 writes a second in each log** took 386, 400 and 420 ms, and now take 288, 289 and 388, for $0.88 in place of $0.64. That is what [twins](carriers.md) gave, and carriers stay.

Racing gains because the profiles draw each request's time by itself. Nobody has tried a real store.
The local store now answers an overtaken create with 409. A PUT that races then reads the key, as after a 412. The experiment on virtual time gives only 412, which leads to the same requests.

## Real processes

`79223a66` and this work ran in turn on 32 cores, three times each: a quorum on `cloud`, 30,000 keyed writes a second, 2 million rows, 15 s after a warm-up of 12 s, without LTO. Both had the store that answers with 409.

| 90 replicas, 12 writers, 18,000 reads a second | Before | After |
|---|---|---|
| Visible p50 | 436, 442, 442 | 395, 401, 389 |
| Visible p99 | 643, 618, 623 | 516, 586, 508 |
| Saved p99 in US-East, London and Sydney, the median run | 274, 255, 385 | 215, 216, 330 |
| Dollars | 0.49 | 0.73 |
| Cores of the replicas, and of the compactors | 13.0 and 1.3 | 13.9 and 1.9 |

**The first version made a pool worse.** With 9 replicas and 60,000 reads a second, the p99 went from 518, 627 and 528 to 791, 766 and 795, and one run had 5,673 failed reads.
Each replica took 0.8 core, and the PUTs a second fell by up to half. So the extra requests had probably tipped it into a queue of 250 ms, at which backpressure stretches every gap. The guess that this backpressure would be signal enough was wrong.
So a replica whose requests have waited 20 ms for the CPU now races nothing for 5 s, and its segments ask the gatherer to keep the long tide gap.

The next runs had that rule, and also the same day's changes to the readers of tides and to the detection of queues (`0bd4eb4d`). So their gain is not this work's alone.

| A pool with 60,000 reads a second | Visible p99 before | After | Saved p99 before, the median run | After | Dollars |
|---|---|---|---|---|---|
| 9 replicas | 545, 528, 537 | 428, 459, 508 | 255, 246, 375 | 245, 249, 375; Sydney 573 in one run | 0.32 to 0.37 |
| 18 replicas | 528, 522, 557 | 449, 461, 455 | 305, 276, 373 | 244, 246, 340 | 0.39 to 0.61 |

No request failed after the change, and 166 reads did in one run before it. Both pools miss the targets of 380 ms, and of 180, 180 and 310 for saves.
The nine have no CPU to spare, so they hardly race. Each of the 18 has 1,670 writes a second, which pays for a race only in Sydney.
These runs leave out 300 replicas, one bucket, `harsh` and `express`.

## 300 replicas on `express`

The first runs on separate machines, with 12 writers and noisy hosts, showed no gain. `17d3f248` had a visible p99 of 836 and 569 ms, and the last release 569 and 590. A million writes cost $0.16 to $0.21, against $0.15.
The gatherer's GETs of segments waited for a connection about 40 times a second, which they never did in the release. Whether the bursts caused the slow run was not traced.
On virtual time, bursts and races gain only about 10 ms each on `express`, and the budget buys 300 replicas no shorter tide gap. So the next trial is to switch both off for such a bucket.

## Faults under load

Three real replicas took 2,200 keyed writes a second each, in one bucket and in a quorum. A replica was killed, one was paused, the gatherer was killed, a fifth of a bucket's requests failed, and the quorum lost a link.
No write was lost, and none of 254,000 answers was wrong. But the machine was busy, so segments raced only part of the time. No scenario of the simulator is aimed at racing segments.

## Not built

| | Why |
|---|---|
| One bucket's copy and slot at once | It would gain about 35 ms. But takeovers rely on the order (rule X3), so it needs a model first. |
| Taking a slow segment from its carrier | It is a free race, but the reader would then pass a slot that may still be sealed. |
| A shorter tide gap for 300 replicas | Replicas that only read report no shortage of CPU, so nothing would take it back. |
| Dropping a burst's other downloads | About four GETs of a burst hit, and each is decoded. That is part of the compactors' 0.6 core. |

A new gatherer takes a silent log's age from the number of tides since its floor, and the last gap. If the load has fallen just before a takeover, it may retire that log after half of `retire_after`. No saved write is lost by that.

## A lower limit on bursts

A quorum of 300 that all write [collapsed](where-the-time-goes.md#after-the-work-on-latency) on busy hosts. Its gatherer's GETs found 6,400 to 8,700 segments a second, and 2,300 in the last release.
So all bursts together may now have 3,000 GETs a second, in place of 10,000. That leaves none to such a fleet. **It was a guess at the cause, and [a fleet without bursts collapses too](slow-stores.md).** The figures above, and those in the manual, are from before it.

`79223a66` and `a9a50cbf` ran in turn on 32 cores, three times each: a quorum on `cloud`, a million rows, 12 s after a warm-up of 10 s.

| Visible p99, ms | Before | After |
|---|---|---|
| A pool of 18, with 30,000 writes and 60,000 reads a second | 578, 524, 520, for $0.38 to 0.40 | 442, 438, 428, for $0.56 to 0.61 |
| 200 replicas that all write, with 20,000 writes and 10,000 reads | 15,073, 791, 2,228 | 897, 860, 864 |

The pool keeps its gain. **No run of the second row counts as a result,** since the load was the limit, and the host kept the two slowest waiting. No run had a takeover, a wrong answer or a lost write.
