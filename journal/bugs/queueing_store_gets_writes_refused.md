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

**Still open.** Five processes in three regions have no failed write at 300 requests a second, up to 2% at 230, and 5 to 20% at 180, of which they use 160 with no writes.
A quorum had none at 300 in each place, against 35 to 70% without the fix. Since the fixes of its proofs, up to 9% fail there. The likely cause is that readers now ask for each tide's twin too, but that was not traced.
