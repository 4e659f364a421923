# Conditional writes

Since this was written, [writes conflict by field](busy-rows.md), and the gatherer judges bounds on counters.

## The problem

Three regions raced for 200 loads, each with a strong read and then a write, and 199 loads got several drivers. Nothing could be made conditional on a value.

## The options

| Option | Result |
|---|---|
| The gatherer judges the conditions | It would have to hold or fetch rows, and a cold row would delay every tide. Not built. |
| The replica judges, and answers a false condition at once | The answer rests on old tides, and a resend may get another one. The model's `false_at_once` fails. |
| Guard only the rows that are tested, or only those that are changed | `guard_tested_only` and `guard_changed_only` fail. |
| Keep the past of the arrival, as other writes do | The write can lose to the value that it has tested, or to the delete that made its condition true. `past_of_arrival` fails at the first history. |
| **A keyed proposal, guarded by every row that it names, with the past of its judgement** | Chosen. [The model](../testing/models/conditions.py) passes, and each of its 21 switches fails. |

## Details

- **A replica waits for its own saved writes to a guard.** A proposal would be dropped for them. So conditions are judged on tides alone.
- **`equals` compares as a query does,** so `1` equals `1.0`. A JavaScript program cannot tell them apart. The hash that tells a repeat of a request was not used, since a collision would be a wrong answer.
- **An empty `if` is an error.** A program that builds its list wrongly would otherwise write unchecked.
- **A strong conditional write never gets `row_deleted`.** "Create if missing" must succeed after a delete.
- **A large row is judged on one chunk, without the lock.** The verdict stands if no tide has changed the row since.
- **A false condition shares its receipt's kind with `row_deleted`.** Format 3's receipts have only two bits for the kind.

## Measurements

[`conditional_writes.py`](../experiments/conditional_writes.py) runs three replicas and one bucket as real processes, at the standard latency. The builds had no LTO, and shared 32 cores at a load of 60 to 170.

| Case | Target | US-East | London | Sydney |
|---|---|---|---|---|
| Uncontested, warm rows, 20 a second from each region: p50 / p99, ms | p99 450 and 600 | 391 / 504 | 461 / 579 | 606 / 713 |
| The same on new rows, one every 5 s, 30 calls each: p50 / max | | 442 / 514 | 520 / 655 | 867 / 1,383 |

Both targets are missed. The time is that of any proposal: a push, the gatherer's read, a tide and a pull.

### Starting again early

At first a dropped write started again when its own segment was in a tide. But its replica knows sooner: once a tide has changed a guard, the proposal can only be dropped.
It now starts again at that tide. A filter's answer is not enough for that, since the client may then be told that the write was refused. At most two proposals of a write are in flight, or a row that changes in every tide would cause one for each.

Both builds ran at the same time. Each row got one change a second, a third from each region, and each call had 5 s.

| | Sydney's calls answered (target 98%) | Sydney p50, ms | London p99 | US-East p99 |
|---|---|--:|--:|--:|
| 30 rows, waiting for the drop | 1,123 of 1,200, 93.6% | 1,237 | 3,912 | 2,772 |
| 30 rows, starting early | 1,165 of 1,200, 97.1% | 925 | 2,649 | 1,903 |
| One row, waiting for the drop | 195 of 200, 97.5% (191 in an earlier run) | 1,134 | 2,725 | 1,534 |
| One row, starting early | 196 of 200, 98.0% | 831 | 2,364 | 1,920 |

Two hundred calls cannot tell those two apart. By the larger sample, the target is still missed by a point.

### With no wait for a CPU

The runs above were on a very busy machine. [`visible --conditional`](../experiments/visible/conditional.rs) repeats them with the real engine on virtual time, where computing takes no time at all.
So these are lower bounds. The flags were `--replicas 3 --writers 3 --latency standard --encoding-sigma 0`, and each figure is from 1,000 to 2,000 calls on warm rows.

A conditional write waits for its push gap, and then for the gatherer's probe. So [a patch](../experiments/visible/conditional-weight.patch) against `039017f7` made each count as 60 writes when the gap is chosen.

| 20 a second from each region | p99 in US-East / Sydney (450 / 600) | PUTs a second | With the patch | PUTs a second |
|---|---|--:|---|--:|
| One bucket | 423 / **678** | 71 | **470** / **721** | 89 |
| The same, and 100 other writes a second at each replica | 418 / **612** | 73 | 367 / **635** | 122 |
| A quorum | 413 / 583 | 124 | **463** / **627** | 157 |
| The same, with those other writes | 408 / 534 | 128 | 365 / 532 | 218 |

The patch was expected to save about 100 ms, and is not used. Without other writes it is slower. The likely reason is that a log with a shorter gap often has nothing to push, so it is no longer steady, and the gatherer's probes are no longer timed.
With one bucket, Sydney's round trip, the gatherer's GET and the tide's two PUTs take 460 ms, and the two gaps up to 130 more. A quorum stores no copy first, and meets both targets.

One row with one change a second answered 99.8% of Sydney's 661 calls, and 30 such rows 99.9% of 3,018. On real processes at a load of 200, the 30 rows answered 1,176 of 1,200, which is 98.0%. Nothing was changed to get there from 97.1%.

With `--rate 300 --races 3`, 300 replicas raced for one row three times. Each time one won, and all were answered within 1.2 s.

The first version of this program did not read each row beforehand. Sydney's p99 was then 890 ms, probably because more than one new row in a hundred passes some filter, and so costs a fetch.

### In the benchmark

`bench --conditional SHARE` gives that share of the writes a condition that holds. Its first version drew from all writes, a tenth of which go to a few hubs. With 6 replicas, 600 writes a second
and a share of 0.05, 26 attempts were refused as `contended`, and one write took 16 s to show. Now only writes to cold rows are drawn. The same run then had no failure and no wrong answer, and its 454 conditional writes were saved in 528 ms at the median,
against 356 ms for the other writes to cold rows. That was at a load of about 150.

Two targets have not been measured on real processes: that the peak's visible p99 does not move with a share of 0.01, and that 300 replicas which race for one row are answered in 2 s. The program's case `race` is for the second, and has never been run.

## In the simulator

The oracle uses the tides as the witness of a linearization. Its first version searched all orders of a tide's writes, and did not end in five minutes once a planted bug let many into one tide. It now looks only for the order that rule K6 promises.

Each write in the simulator also increments one shared counter, so that a lost write shows. That would make every two conditional writes conflict, so each of those has a counter of its own.

Fourteen [planted bugs](../testing/sim/planted/conditions.bugs) were tried. Random runs caught 13 within ten seeds. Only a scenario caught `large_verdict_kept`.

About 1,300 random runs, from before writes started again early, gave no wrong answer. Three missed a deadline while a replica in Sydney gathered: one of a strong read, and two of the last resent writes.
A trip to such a gatherer takes over a second, which is what the test allows for each rival. The limit stays, and this is a known issue.

A variant that drew a quorum for a fifth of the seeds was stopped after about a hundred. Its seed 27 missed the same deadline for the same reason, and its seed 64 that of a strong read, which was not traced.
That variant was not kept, so the fixed seeds in CI are those from before it, and do not have this failure. Runs on a quorum are a test of their own.
