# The way to the first reader

**The gatherer probed for segments about 20 ms later than it was meant to, and a tide took 15 ms from its tick to its PUTs.** The changes take 36 ms off the visible p99 of one bucket on virtual time, and about 20 off that of a quorum in which all write.
A pool gains little. Its target needs more races, and one bucket's a change of the protocol.

## The problem

[At full size](where-the-time-goes.md), two thirds of a write's time pass before the first reader has it. These are the stages of Sydney's writes at `8e67f48d`, from `experiments/visible --stages`, as p50 / p99 in ms.
Each column is one run with 30,000 writes a second on `cloud`, of 10 to 15 s after a warm-up of 12 to 14 (6 after 8 on `standard`). With 300 replicas the announced jitter remembered 100 tides, so that the warm-up was enough. Runs differ by about 10 ms at the visible p99.

| | A pool of 18 | 300, 12 writers | 300, all write | One bucket, 300 | The same on `standard` |
|---|---|---|---|---|---|
| Await push | 14 / 27 | 13 / 25 | 51 / 99 | 40 / 80 | 41 / 80 |
| To the bucket | 117 / 161 | 113 / 148 | 129 / 191 | 129 / 189 | 150 |
| **The gatherer reads** | **45 / 88** | **42 / 77** | **68 / 131** | **70 / 134** | 46 |
| Await tick | 20 / 48 | 35 / 70 | 35 / 70 | 36 / 70 | 37 / 70 |
| Encode, as assumed | 11 / 23 | 12 / 20 | 11 / 20 | 12 / 20 | 11 / 21 |
| The tide's PUTs | 8 / 35 | 9 / 32 | 7 / 35 | **42 / 73** | **120** |
| The first reader in Sydney | 134 / 151 | 149 / 162 | 147 / 160 | 141 / 168 | 170 / 182 |
| The last reader | 18 / 39 | 35 / 70 | 34 / 67 | 66 / 105 | 0 |
| **Visible** | 326 / 415 | 367 / 462 | 467 / 581 | 508 / 615 | 526 / 631 |
| Dollars for a million | 0.54 | 0.86 | 1.24 | 0.86 | 0.90 |
| **After these changes:** the gatherer reads | 35 / 70 | 31 / 59 | 45 / 103 | 47 / 110 | Not run |
| Visible, with encoding still assumed at 11 ms | 323 / 413 | 357 / 455 | 446 / 557 | 462 / 579 | |
| Dollars | 0.54 | 0.85 | 1.34 | 0.87 | |
| The target | 380 | 460 | 550 | 520 | 580 |

Virtual time has no cold reads and no compaction of a large database. Real runs of the two fleets in which all write cost $0.10 to $0.21 more.
The later run of the quorum in which all write had push gaps of 185, 145 and 90 ms. Those in the code are a little longer, which by the curve below costs 3 ms and saves $0.015.

A GET takes 26 ms, so the gatherer's reading was the stage furthest from its limit.

## What each change gains

Most of these use a fleet that is cheaper to run: 30 replicas with 100 writes a second each, with the gaps of 300, for 40 s. The times are those of all writes until their tide is cut, which leaves out the readers' noise.
The switches are in [`first-reader-variants.patch`](../experiments/visible/first-reader-variants.patch), for `8e67f48d`.

### Probing from the median

A slot was to be probed 16 ms after the median of its log's PUTs. About a quarter of those probes should miss, but only 7% did, and 69% of the probes "near the median" hit.
**The estimate was biased.** It balances the entries that are known to be earlier against those known to be later. The usual GET is sent after the estimate, so its miss raises that, and its hit says nothing. Only one slot in eight has a probe that can lower it.
That suits a far reader of tides, whose miss costs a round trip. A gatherer's miss costs 10 ms. Its bursts began late for the same reason.

The first GET is now spread over 12 ms around the estimate, so it can move that both ways. A log without bursts is asked again after a miss, 16 ms after the last GET or later, with one GET in flight.
This applies only beside the bucket and to a steady log, and ends in any shortage, as bursts do.

| Until the tide is cut, p50 / p99; requests for a segment | A quorum in which all write | One bucket | 12 writers, with bursts |
|---|---|---|---|
| Before | 266 / 372; 1.2 | 245 / 346; 1.2 | 160 / 256; 3.3 |
| From the median | 240 / 359; 1.7 | 210 / 329; 1.7 | **152 / 246; 3.4** |
| And 3 ms later | **244 / 358; 1.5** | **216 / 330; 1.5** | |
| And 5 ms later | 250 / 361; 1.4 | | |

So the gatherer of 300 writers gets about 0.3 more 404s for each segment, which cost $0.01. No request is sent beside another, or because another is slow.

### From the tick to the PUTs

The experiment assumes 11 ms. A real gatherer with 2,070 keyed writes in a tide, as at the peak, took 15 and 16 ms at the median in two runs, and 21 and 23 at the p90, on a machine that others shared:

| | ms |
|---|--:|
| The timer is late | 0.6 to 0.9 |
| Taking the segments, the header and the cut | 0.6 |
| Noting the rows for later proposals | 2.4 to 2.8 |
| Noting them for the reports of overruled writes | 1.0 to 1.1 |
| Encoding the rows, and then the receipts | 10.4 to 11.5 |

The tide needs neither note unless it has a proposal, so both now run beside the encoding. The receipts are encoded on a second thread.

| From the tick, p50 / p90 in ms, in runs of 8 s | Until the encoding begins | Until the bytes are ready |
|---|---|---|
| Before | 4.2 / 9.0, 5.5 / 10.1 | 15.0 / 24.3, 16.4 / 23.0 |
| The notes beside the encoding | 2.0 / 2.6, 2.5 / 4.5, 2.0 / 2.6 | 10.9 / 16.3, 18.0 / 27.5, 13.1 / 21.4 |
| **And the receipts** | 1.5 / 2.1, 1.9 / 2.5 | **11.4 / 14.3, 11.6 / 14.3** |

The host was busy. Four more runs fell in a minute in which it was overloaded: 35 ms at the median before, 16 with the notes moved, and 19 and 16 with both changes.
So the notes gain about 3 ms. The receipts' gain of 1 to 2 ms is within the noise. Virtual time shows neither.

### A HEAD for the copy

With one bucket, a tide's slot waits for its copy, which the gatherer polled with GETs of the whole tide. [HEADs were once declined](racing.md#what-was-not-taken), since a damaged object of the same size would pass for the tide.
That cannot mislead the gatherer that has just made the tide. Nobody else has its bytes, so the key holds its own PUT or a seal, and a seal is far smaller. Damage to its own PUT is the same as damage just after the answer, which rule X3c covers.
The slot is still compared byte by byte, and so is a copy that anyone else stores.

With 12 writers and tides of the peak's size, a tide's PUTs took 44 / 88 ms before, and 29 / 61 after. The polls are as many as before, and download nothing.

### Push gaps of a large quorum

| Gaps in US-East, London and Sydney | Until the tide is cut | Saved p99 | Dollars more |
|---|---|---|--:|
| 200, 165, 100 | 244 / 358 | 511, 478, 488 | |
| 185, 145, 90 | 237 / 348 | 491, 445, 472 | 0.084 |
| 180, 145, 85, against 240 / 359 | 230 / 341 | 484, 444, 463 | 0.108 |

The fleet cost $1.34 to $1.40 at full size, and may cost $1.50. The code has 190, 150 and 90, which is 9% more segments for $0.07. They stretch in a shortage as before.
By arithmetic, the same money would shorten the tide gap from 70 ms to 60, which gains 5 ms on average, helps no save, and takes CPU from every replica.

## Tried, and not kept

| Option | Result | Why not |
|---|---|---|
| Taking a slow segment from its carrier | 5 ms at the p99 until the cut with 12 writers, and 7 in a pool. A gap of 80 ms or more leaves nothing to gain. | A slot that has not answered may hold a seal of `repair`, or a segment that it has rewritten, and its carrier would hide that. A safe rule must wait for a 404, and so gains less. It was not modelled. |
| **One PUT for a segment, and the second only if no tide has it after 600 ms.** The gaps can then be halved at the same price. | 196 / 307 until the cut, against 240 / 359. The typical save took 327, 349 and 457 ms, against 401, 384 and 413. With only the near regions doing so: 208 / 328, and 335, 352 and 383. | It is the largest gain that was found. But saves would wait for the gatherer, late tides would double the PUTs, and the gatherer would read twice the segments. |
| Push gaps of 13 ms with carriers, in place of racing PUTs | 154 / 256 against 150 / 241, and Sydney's saves 33 ms slower | Worse, for the same price |
| A pool's push gap of 18 ms | 4 ms until the cut, and nothing visible, for $0.12 | |
| A pool's tide gap of 25 ms | 9 ms until the cut, but a visible p99 of 417 against 406, for $0.05 | Smaller tides race less, as [before](write-path.md). |
| A race for each 40 writes, so that a pool of 18 races in every region | 399 against 406, and near saves in 208 ms against 240, for $0.15 | It buys time with repeated requests. |
| One bucket's gaps at 160, 115 and 62 ms | 7 ms at the p99, for $0.03 | Saves in US-East are 80 ms slower. |
| Bursts over 100 ms, in place of 70 | A fifth fewer GETs of segments, for 4 ms | Time is shorter than money there. |

## Not built

- **Encoding during the wait for the tick.** A tide's blocks are in the order of the keys of all its writes, so only sorting and making each row can be done sooner. That is about a fifth of a flat profile.
  Four ranges in parallel would gain about 5 ms, but change the bytes, and an earlier release must be able to make a lost tide again.
- **One bucket's copy and slot at once.** A seal could then win the copy while the tide wins the slot and is applied. If that one slot is lost, the seal is put in its place.
  So readers would need both objects, as in a quorum. That takes a feature bit, and a HEAD for each tide and reader, which costs $0.06 where $0.02 are left.
- **Pushing in step with the tides.** On `cloud`, a segment's arrival varies by about as much as a tide gap, so the margin would take back most of the wait. By the spreads above it gains under 20 ms, and it needs [a loop over the fleet](short-gaps.md).

## What stands in the way

- **A pool** has about 400 ms with no queue for a core. Of a typical write from Sydney, 251 of 365 ms are the two oceans with their requests. Both gaps are near 25 ms, and shorter ones gained nothing. The rest is the spread of PUTs, which only more races narrow.
- **A quorum in which all write** is at its price. Its saves wait for one and a half gaps and a far PUT, or for a tide. The two PUTs of each segment are three fifths of that price, and the readers' requests for tides a quarter.
- **One bucket** is at its price too. Its last reader in Sydney comes 62 ms after the first, since each has only two GETs, and the copy adds 20. On `standard` the copy adds a round trip of 80 ms, and the target is missed by 50.
