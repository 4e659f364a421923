# On a store that only queued, a fleet refused writes

**Found by** CI, [on Azurite](../azurite.md).

**How it showed.** Behind a queue that served under 200 requests a second, two replicas refused 107 of 400 writes. The queue was 1.8 s long after 3 s.

**Cause.** Only a 503 slowed the fleet. A long latency even added requests, since readers probed overdue slots again and again, and slow requests were hedged.

**Fix.** A process notices [a queue that grows](../../crates/bucket/src/client/queueing.rs), which a far or slow store does not have. That is one more adaptive rule, since no existing one has this signal. For the next 9 s:

- a gatherer stretches the gaps, and a replica its own;
- readers probe as on a throttled store, and few requests are hedged;
- a replica reports it. A slow gatherer makes no offer while most do.

It has a flag of its own, which the previous release treats as any other pressure. The flag for throttling would also slow the sweeper and the checks.

With the gatherer's gaps alone, 6 to 32 of 1,200 writes still failed in the scenario, against about 780 before: readers learn of the gap through the same queue, and the gatherer was replaced.
Cheaper checks, fewer PUTs in flight, and acting at a wait of 150 ms in place of 250 made no clear difference.

**Test.** `fixed/queueing_store_gets_writes_refused.py`, and the scenarios in `queueing.rs`.

**Cost.** A store or link that steadily gets slower looks like a queue, and lengthens the gaps for up to 14 s. A fleet on a small store meets its queue again every 18 s or so.

## A smaller store, or a quorum, still refused some

**Cause.** Growth is certain only after about four latencies. The queue was then over a second long. Until then readers repeated a probe six times before its first answer, and asked for 24 slots that were not there yet. Replicas sent 20 PUTs a second.
In a quorum each probe is four requests, and the gaps stretched only if two places queued, although one queue grows without end too.

**The attempt.** While the last four answers all took over 100 ms longer than one of the last 4 s, tides, pushes and repeated probes are twice that rise apart, up to 750 ms. A reader whose probes miss then asks for at most six slots.
That needs no verdict: one quick answer ends it, and a store that has only turned slow is the new normal after 4 s. In a quorum the gatherer follows a rise in two places, or a growing queue in any.

| Failed writes of 1,200, mean of 6 to 24 seeds | 180 requests a second | A quorum at 300 | A quorum at 200 |
|---|--:|--:|--:|
| Before | 144 | 69 | 762 |
| Gaps of the rise, up to 320 ms | 33 | 0 | 420 |
| Of twice the rise, up to 640 ms, and no probe of a slot that cannot be filled yet | 0 | | 77 |
| Up to 800 ms, and always at most six slots | | | 0 |

The last was not taken as it is, because a reader whose own link turns slow could not keep up. Fewer probes of copies, and a higher age, gained nothing.

**Mostly undone.** It [slowed stores that are only uneven](uneven_latency_is_taken_for_a_queue.md). The rise now sets the gap only once growth is certain, so the table's gains do not hold, and writes are still refused until then.

## It came back, since growth was noticed too late

**How it showed.** The script refused 4 to 51 of 400 writes in some runs, all with `not_ready` in the fourth and fifth second. The send window was suspected, and had no part in it.

**Cause.** The fleet sent 320 requests a second to a store that served 190. About 70 of them came from storing every tide twice, since the queue made the store look erratic.
The script's queue is a lock, which lets some requests pass. So the test for growth often failed for two seconds, and the queue was then 2.5 s long.

**Fix.** The attempt above is back, with another measure. The rise is now the median of the last eight reads, less the lowest that the median of 32 has been in 4 s. An unfair queue shows in that, and an uneven store does not.
From a rise of 100 ms, gaps are at least that rise, up to 320 ms, and nothing is raced or stored twice. Hedges go on.

| | Failed writes of 1,200 at 180 a second | A quorum at 300 | A quorum at 200 | Stale answers on the uneven store |
|---|---|---|---|---|
| No extra requests from a rise on, measured against the quickest answer | 154 to 197 | 57 to 86 | 341 to 989 | |
| And one GET at a time for a slot | 155 to 208 | 10 to 54 | 328 to 694 | |
| And gaps of half the rise | 14 to 39 | 0 to 7 | 261 to 299 | 14% |
| The same with the whole rise | 3 to 37 | 0 to 1 | 203 to 409 | 31% |
| **The whole rise, measured against the median, with the readers as they were** | 3 to 92 | 0 | 31 to 214 | 3% and 5% |

The first rows have three seeds each, and the last six. The script then passed four runs of four on a full machine, with a queue of at most 1.4 s. With a store of 125 requests a second it passed three of four.

**Cost.** When reads turn slower by over 100 ms, or the process is short of CPU, its gaps are longer for about five seconds.
A quorum's reader whose far links turn slower by 1.9 s then shows a write after up to 5.8 to 7.6 s, and once needed 10.3 s.
If it ignores a rise that only the far place has, it needs 4.2 to 6.2 s.
