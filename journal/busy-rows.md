# Conditions on a busy row

## The problem

[A conditional write](conditional-writes.md) was guarded by whole rows. A dispatch service that was built from the manual met that four times:

| Tried | Result |
|---|---|
| Stock that stays above zero | 3.1 writes a second. With 30 callers, 19 of 67 calls got `contended` with stock to spare, and Sydney won none. |
| 40 parcels onto a truck that fits 30 | 13.3 s |
| Claim a load, and add 1 to its depot's counter | 65 a second fell to 3.1, though nothing tested that counter |
| A capacity check beside five position updates a second | Failed |

The last two need only conflicts by field. The first two also need someone to judge bounds in one order.

## The options

Only the last of each table was built.

| Who judges a bound | |
|---|---|
| Each replica gets a share of the stock (escrow) | Needs no tide while a share lasts. But a refusal is wrong while another replica has stock left, and a dead replica keeps its share. |
| The gatherer holds the rows | A cold row would delay every tide. |
| The replica, with a margin for the writes in flight | No margin is safe, and the last items are never sold. |
| **The gatherer, from the value that the replica saw and the increments since** | It needs no rows, and no request is added. |

| How the gatherer knows the fields and increments | |
|---|---|
| It follows a row only from the first conflict on | Costs plain writes nothing. But that first write starts again, and a successor would judge otherwise than the gatherer before it (K10). |
| It looks into its encoded tides | The newest tides may not be encoded yet, and each look decompresses a block. |
| A chain of all operations for each row | A proposal walks all that its row got since `checked`, so the work grows with the square of the rate. |
| One hash table of all fields | Each plain operation pays for a cache miss. |
| **A list for each tide, which becomes a table when a proposal needs it** | A plain operation costs two hashes and an append. A proposal costs one lookup for each field and tide since `checked`. |

## Details

- **A bound that is false at the replica is proposed with its operations.** A restock may come first. If the replica's refusal were only confirmed or dropped, sales and restocks would contend with each other.
- **The tide lists its refusals,** as it lists its drops. So they are in its cut, and `repair` needs no rows and no judgement to make the same bytes.
- **An overruled increment must not count.** The gatherer cannot tell which are: the delete may be older than its term. So a bound carries the tide of its row's last delete, and is dropped if some increment since has not seen that tide. That happens only while writes that missed the delete still arrive, and never for a conditional write's increment.
- **A counter's key in that table has 128 bits,** half of them from a hash with a secret key. A collision of two rows used to cost only a needless drop. Now it would be a wrong answer, and one token could cause it for another.
- **A refusal names the tide before its own, as it always did,** unless its own tide had changed a tested counter by then. So a program that reads at that tide sees the reason whenever it did before.
- **A firm refusal is guarded only by what it has tested.** It changes nothing, so the fields that it would have set do not matter.
- **A replica does not look for early conflicts in a row that a write only counts in.** Each waiting write would decode that row's delta in each tide, under the lock.
- **A row that is too large to cache** was judged again after any change, and so never while it was busy. Its finding now follows the deltas by the gatherer's rule.
- **`revert`** pins each counter of a busy row with two bounds, in place of `unchanged_since`.

No timer was added.

## The model

[`conditions.py`](../testing/models/conditions.py) now has fields, bounds, and takeovers that reread some tides or none. The design passes 400 histories, and each of its 32 switches fails. `count_overruled` needs 350 histories, and `recall_no_sums` 224.

Two variants that used to be safe now fail, so they became such switches. A replica must not judge on its own unconditional writes, since the gatherer would add their increments again.
And a later write of a log must not have seen its undecided proposals: a `remove` would take out an `add` that comes after it in the tide's order.

## Measurements

[`busy_row.py`](../experiments/busy_row.py) runs three replicas and two compactors as real processes, at the standard latency. Each sale tests the stock, takes 1 off it, and adds its buyer to a set. These are three runs of a release build without LTO, on 32 idle cores of an AMD EPYC.

| p99 in ms (target: 1,000 at 1,000 a second) | US-East | London | Sydney |
|---|---|---|---|
| 5,000 items, 8,000 callers, 1,000 a second | 462, 436, 483 | 530, 526, 567 | 633, 638, 668 |
| The same on a quorum | 482, 489, 506 | 510, 468, 495 | 704, 618, 632 |
| 15,000 items, 24,000 callers, 3,000 a second | 527, 541, 500 | 654, 720, 596 | 723, 935, 717 |

Each run sold exactly its stock, to exactly the callers who were told so, and no write started again. Each region got at least 32% of the items.

With `--kill-after 3 --twice 0.2`, the gatherer dies during the sale, and a fifth of the writes go to two regions at once. Exactly 5,000 were sold again, and no write started again. The slowest answer took 1.9 s with one bucket, and 3.0 s on a quorum. Those two runs had a debug build, at a load of about 40.

**Plain writes.** `tidemark-lab bench --replicas 12 --rows 1000000 --rate 60000 --reads 0 --warm-up 8s --seconds 15 --hold hot` ran alternately on `022beb02` and on this change, on the same machine. Its host was busy during the third pair.

| | Before | After |
|---|---|---|
| Visible, p50 in ms | 489, 514, 516 | 489, 494, 532 |
| Visible, p99 in ms | 598, 868, 815 | 594, 598, 721 |
| Cores of the compactors | 1.2, 1.3, 1.4 | 1.2, 1.3, 1.6 |

These runs show no difference, but would miss one of under a tenth of the compactors' CPU. The gatherer's new memory is 40 bytes for each operation above the tidemark, and at most 800,000 of those. That is 32 MB, or up to 75 MB if every tide's table is built. It was computed, and not measured.

## In the simulator

The oracle used to look for an order in which no write changes a row that a later one names. It now takes the order of rule K11, and tries each log as the first. At its place, each write must get the answer and have the effect that it would on one thread.
A conditional write also increments the counter that all writes share, where it had one of its own. Half of the runs of the kind `conditions` have a busy row, with sales, restocks, plain writes and deletes.

The first such runs broke the oracle's rule that a refusal on a missing row follows a drain. The row was missing only in the write's past: its bound had held there, and increments had then made both the row and the refusal. The rule now applies if the condition was false in that past.

Ten [planted bugs](../testing/sim/planted/conditions.bugs) are new, beside `rebuild_takes_refused`. All 25 of that file are caught: 21 by the scenarios of conditions, and the others by the first five seeds of the random runs. `count_refused` and `counter_ignores_register` were among those, and have got a scenario each since.

## What is left

Writes to one register still take turns, at about three a second. So does a bound beside `"exists": true`, although an increment cannot make a row vanish.
