# Limits on the GETs of cold reads

**Partly superseded.** [A smaller rule](throttling.md#each-replica-limits-itself-and-the-fleet-votes-on-the-gaps) now sets the rate, and the limit in flight
[no longer adapts](#one-defence-against-a-storm-of-connections).

## The problem

Cold reads share the store with tides and segments, and can harm them in two ways: by opening
thousands of connections to a store that is slow, and by using up a partition's 5,500 GETs a second.

The first limiter knew only about connections. It called an answer slow at 1.25 times the quickest plus
20 ms, and lowered its limit for each one. With S3's service times that is a large share of all
answers, so it fell to 16 and stayed there: 35% of 2,000 cold reads a second were served in Sydney. It
also served the newest fetch first, and a watch needs its oldest first.

The next two sections describe version two. [A smaller rule](throttling.md#each-replica-limits-itself-and-the-fleet-votes-on-the-gaps)
now sets the rate, and `rate.rs` has gone. The admission of whole reads and the limits on background fetches
remain. The limit in flight [no longer adapts](#one-defence-against-a-storm-of-connections).

## Fetches in flight

`layers/limiter/concurrency.rs` turns the rule round. The limit starts at its highest, which is what
6,500 fetches a second need at the bucket's distance, up to 1,536. A limit that must first grow loses
a round trip for each doubling, and a p99 of 1 s leaves no time for that. It falls only while a quarter
of recent fetches are *overdue*: later than four round trips plus 250 ms, which neither jitter nor a
new connection explains. While nothing at all is answered, it is 16 at once.

The queue is first in, first out, until its oldest entry has waited 2 s. Then it is last in, first
out, so that it clears after an outage.

## Fetches a second

A near replica's share of one partition is 8 GETs a second, a quarter of a request in flight. No limit
on concurrency can express that, so `rate.rs` has a rate too. There is none until the store throttles.
Then each throttled read of the process cuts it by 30%, at most by half in a round trip, and it grows
by 1% and 0.3 GETs each second, faster the longer nothing is throttled.

- **Every throttled read counts**, also that of a tide, and also one that was retried with success. At
  the target of 2% a replica sees one in three seconds. That is too rare for `is_throttling_reads`, which
  therefore only starts the limit.
- **A read is admitted whole**, when it first needs the bucket. Its further GETs become a debt that
  later reads wait out. Refusing GET by GET would spend most of the allowance on reads that fail.
- **One read may wait, and the others are refused.** At first all were refused, and the simulator
  found a lone digest rejected 10 s after a storm of 503s had ended.
- **The limit is suspended after 9 s without a cut**, and the next throttled read restores it. At first
  it lasted 20 s, and in the simulator a batch then timed out after the 10 s allowed for convergence.
  With 7 s, lucky replicas ran free often enough to take the throttled share to 3.0%.
- **Growth must find the capacity before the suspension does.** The first version grew at half the
  pace, and sped up later. It passed the model, and on 30 real replicas it swung with a period of 11 s: all were
  cut to the floor together, sat there, and were all set free together. 19% of GETs were throttled, and
  cold reads got half of what there was. The model showed the same once it began with a dip in capacity.
  Growth with the fourth power of the quiet time overshot in step instead (7% throttled). The present
  values were the best of 120 sets in the model.
- **Indexes, filters and local snapshots** are never refused. They go 12 at a time, with half of the rate. A
  rationed local snapshot goes one file at a time, because the simulator found a batch that kept a replica on a
  swept snapshot for 12 s.

A watch's prefetches try again when they are refused. At first they gave up, and after a few seconds
without CPU a watch had to fetch its whole backlog one batch at a time: 831 changes a second of 4,500.

The unit tests have a model of 300 replicas that each make 10 GETs a second for tides, on a store that
serves 5,500. Whether each wants 25 or 200 cold GETs a second, under 3% are throttled after 2 s,
and over 2,200 a second serve cold reads.

Thirty real replicas on a tenth of a partition (`partition`, one run of 30 s) served 263 snapshot GETs a
second and saved every write, with a visible p99 of 1.4 s. Refusals took 12 ms at p99. But 4.7% of GETs
were throttled, against a target of 3%: the fleet still swings a little, with a period of about 9 s.

A known limit: the debt is capped at 3 s of the rate, so that the next read does not time out. A client
that reads batches of 1,000 cold rows can therefore take more than its replica's share.

## Not yet met

Both Sydney scenarios ran on a machine that was mostly full, without link-time optimisation, and the
replica's one thread needed more than half a core:

- `cold-reads`: p99 774 ms, but 2.4% of the reads were shed for lack of CPU, at a load average of 127.
- `watch`: it keeps up, with a lag of 1.2 s at the median and 5.1 s at p99. In the first seconds of the
  step the replica also refused 0.5% of the fleet's writes. The likely cause is that fetches already
  in flight are not shed, so a burst of them can delay the thread enough to shed writes.

## One defence against a storm of connections

**Superseded.** The adaptation [is back](bugs/slow_store_gets_many_connections.md).

The limit in flight was made to adapt because a slow store caused cold reads to open thousands of
connections. The connection pool has since got a budget for requests of every kind, with its own test of
"slow". So the adaptation was deleted. The limit that follows from the distance stays, and so does the queue's
order. The pool is not used behind a proxy, and the limit is then 256.

Single runs on 8-core virtual machines, without link-time optimisation:

| | With the adaptation | Without |
|---|---|---|
| `cold-reads`, 40 million rows: p99 of cold reads, failures | 631 ms, none | 631 ms, none |
| `cold-start`, 60 replicas, 4 million rows: visible p99, failures | 729 ms, none | 791 ms, none |
| `return`, the same: visible p99 afterwards, failures on healthy replicas | 598 ms, none | 524 ms, none |
| A slow store: reads served meanwhile | 42% | 44% |
| The same: p99 in the first 2 s after it, and in the next 6 s | 3.3 s, 1.3 s | 3.0 s, 1.4 s |
| The same: connections opened meanwhile, and in the 8 s after it | **405, 675** | **975, 889** |

"A slow store" is one replica in Sydney with 400 reads a second of a million rows, while every GET takes 2 s longer for 10 s.

This is a trade-off. Clients see no difference, but a store that becomes slow gets more new connections. The likely
reason is that the pool calls a store silent after 1.5 s, and then goes on using the connections that it has. The
adaptation stopped at 16 after 1.1 s. The pool's budget still bounds the number, so the simpler design was kept. The
adaptation is in `942d316`.
