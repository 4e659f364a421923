# Tests on a store that is too slow

**Problem.** The scenarios with Azurite as the home failed CI three times, the last time with nothing else running. A replica answered `not_ready` after five writes.
Running them last and alone had only made that rarer. On a machine whose host took 40 to 50% of its CPU, they failed in five runs of five.

**Cause.** Azurite has one thread, and took 2 to 3 ms of CPU for a request there, so it served 150 to 300 a second. Three replicas and two compactors at the default gaps ask for more.
Azurite never answers 503, so nothing told the fleet to slow down. Requests queued, and the clients opened more connections, about 400 in all.
Some tides' PUTs reached Azurite 2.6 s after their successors, probably because they waited on new connections. The replicas fell over 3 s behind, and refused writes, as they should.

| Option | Result |
|---|---|
| Make Azurite faster | Its profile is flat: no function has more than 9%. |
| HAProxy in front, with eight connections to Azurite | The first writes passed, but both runs failed later. Fairness does not add capacity. |
| Take slow answers for throttling | Not built. A far or briefly slow store would then get longer gaps too, and it would be one more adaptive rule. |
| Gaps of 250 ms for a cluster on Azurite | The fleet then sends 100 to 300 requests a second. Five of six scenarios still failed when run side by side, and one of four when run alone, where a request of `verify` got no answer in 4 s. |
| **Those gaps, and one request in each turn of Node's event loop** | Chosen. Node accepts one connection in a turn, so this ends the wait on new connections with no proxy. All passed side by side on the same starved machine. |

Side by side at a load of 110 to 180, two of those scenarios still failed once, because Azurite gave no answer in 4 s. Alone they passed, and the end-to-end one ten more times at a load of 230 to 300.

**What it showed of the product.** Backpressure needed a store that says when it is overloaded. A fleet now [notices a growing queue](bugs/queueing_store_gets_writes_refused.md) too.

So the tests have the default gaps again. All six passed in seven runs of seven, at a load of 75 to 250 on 32 cores. That was not repeated on a host that takes CPU away.
The one request in each turn stays: without it, one scenario failed in one run of four, and was not traced.
