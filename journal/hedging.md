# Hedging slow requests

**Partly superseded.** This is the design of version one. [The estimator's entry](probe-estimator.md#hedges) says what has changed.

## The problem

Before a write is visible everywhere, its segment is stored and fetched, its tide is stored, and
every replica fetches the tide. Logs are read in order, so a slow request also holds up those behind
it. If one request in a hundred is slow, then with hundreds of replicas nearly every write meets one.
The store's p99 becomes the fleet's median.

## The design

`crates/bucket/src/client/hedge.rs` sends a second, hedged request once it is clearly slower than its kind
usually are. The first answer wins. At first that meant 1.3 times the median and 10 ms more, and
[now](#hedging-sooner) it follows how much the times scatter.

- *It is safe*, because a slot is only ever tried with the same bytes. A hedge that collides with its
  original reads the slot and finds its own bytes there.
- *Hedges come out of a budget*, of 4% of requests. A store that is slow for everyone is not helped by
  twice the load, and the loser of each race takes its connection with it. A quiet process, which
  earns little, may have one every 500 ms anyway.
- *Only the wait for a GET's first byte is hedged*, so a large body is never fetched twice.
- *A silent hedge is replaced* after 700 ms, outside the budget if the whole store is silent. Before
  that, 0.8 s of lost GETs left a replica deaf for 5 s.

## Measurements

`--latency tail` adds 500 ms to 1% of requests, and answers 0.1% with 503. The switch is in commit
`d00bf24`, and was removed afterwards. It turns off the hedges for slow requests, and leaves retries.

```sh
tidemark-lab bench --replicas 45 --rows 1000000 --rate 4500 --seconds 40 --warm-up 10s \
  --hold hot --memory 256MiB --disk 64MiB --latency tail --seed 1 \
  --replica-args TIDEMARK_TRY_HEDGING=false --compactor-args TIDEMARK_TRY_HEDGING=false
```

Three runs of each, with seeds 1 to 3, in turn on an otherwise idle 8-core virtual machine. The push
gap was 100 ms everywhere, and the free hedge every 500 ms came later. Times are in ms. No run had a
wrong answer, a lost write or a failed request.

| | Hedged | Not hedged | Without a tail |
|---|---|---|---|
| Visible p50 | 762, 762, 745 | 934, 963, 963 | 422 |
| Visible p99 | 1,106, 1,147, 1,139 | 1,606, 1,581, 1,630 | 549 |
| Saved p99, us-east | 193–219 | 569–598 | 183 |
| Saved p99, london | 365–381 | 651–664 | 253 |
| Saved p99, sydney | 705–721 | 807–823 | 403 |
| Cold read p99: us-east / london / sydney | 200 / 360 / 709 | 586 / 655 / 803 | 88 / 158 / 309 |
| $ per million writes | 0.931 | 0.926 | 0.921 |

Hedging takes 475 ms off the p99 for half a cent, and decides whether the 1,500 ms target is met.

## Hedging sooner

A third of a round trip is 90 ms in Sydney, where the round trip itself varies by two or three. Each
kind of request now tracks the excess that nine answers in ten stay under, and waits three times
that and 10 ms, up to the old limit. With 60 replicas and a tide gap of 60 ms, three pairs of runs in
turn, each pair on an 8-core machine of its own:

| | At 1.3 times the median | **By the scatter** |
|---|---|---|
| `--latency tail`: visible p50 | 782, 750, 746 | 664, 639, 696 |
| visible p99 | 1,172, 1,147, 1,163 | 1,020, 1,012, 1,057 |
| saved p99, Sydney | 713, 717, 705 | 631, 631, 639 |
| $ per million writes | 1.02 | 1.02 |
| No tail: visible p99 | 492, 528, 573 | 494, 494, 672 |

The last pair ran on a machine that was slowing down: its warm reads went from a p99 of 7 to 24 ms.

## Its limit

A hedged request still takes two round trips. In us-east that saves 400 of the 500 ms, and in Sydney
under 200. The second trip cannot be avoided except by sending the hedge before anything is known to
be wrong. Blind probing does that by accident, and reached a p99 of 770 to 848 ms for 44% more money
([probing](probing.md)).
