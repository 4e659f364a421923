# The collapse at 300 replicas

## What happened

Everything worked at 30 replicas and at 120. At 300, on one machine, visible p99 was 20 s, a third of
the writes got through, and it did not recover while the load lasted. No answer was wrong.

The guess was that tides cost too much to apply. The profile said otherwise: 33 to 45% of the
replicas' time was in the kernel's `__inet_hash_connect` and `__inet_check_established`. They were
looking for a free port.

HTTP/1.1 needs a connection for each request in flight, and a request that is given up takes its
connection with it. So every response to slowness opened connections: a hedge, a wider window, more
cold reads waiting at once. Beyond about 14,000 to one address, each `connect` scans the port range,
which made everything slower, which opened more. Separate machines would not share a port range, but
a real store would be handed the same storm of TLS handshakes at its worst moment.

## What changed

| | Before | After |
|---|---|---|
| Hedges | 10% of requests, and free after 700 ms | 4%, and free only if the whole store has been silent |
| A replica's cold fetches | up to 256 at once | from 16 to 512: more only while answers come as quickly as ever |
| The gatherer's probes | up to 4,800 at once | 1,200 |
| The local store | stopped accepting at its limit of open files | closes idle connections at three quarters of it |
| The benchmark's clients | closed busy connections to open others | keep them |

The cut in hedges went too far at first. The simulator found that a quiet process then never earned
a twin, and waited 4 s for each lost request, so there is now always one every 500 ms.

## Fewer tides for a large fleet

With that fixed, the same slow machine (an older processor, with some of its time taken by its host)
was simply full, and showed what a tide costs. 300 replicas, 4 million rows, two runs each:

| Tide gap | Cores busy at 13,000 writes/s | Writes refused in the run at 30,000/s | Visible p99 |
|---|---|---|---|
| 50 ms | already behind, at 27 and 28 | 277,000 and 280,000 | 6.6 and 8.4 s |
| 75 ms | 24, and behind in the other run | 139,000 and 457,000 | 3.9 and 10.6 s |
| 100 ms | 22.5 and 20.5 | 71,000 and 25,000 | 3.7 and 3.3 s |

None of those is a pass, and the host's noise was large. But the rows in the tides are the same at
any gap, so the difference is the fixed cost of a tide: a request, a header with 300 logs, and the
same hundred hot rows. The gap now grows with the fleet, to keep to about 4,000 tide GETs a second,
which is 80 ms at 300 replicas. The money saved went into a shorter push gap for the farthest
replicas, whose writes set the p99. Sydney's wait for a push and a tide together is still 150 ms.

## Who queues for a core

The benchmark runs the replicas at a lower priority than the store, the compactors and the clients
(`--replica-niceness`). Those stand for other machines. When the store's thread waits behind 300
replicas, a tide lands late, and every replica in Sydney misses it and loses 300 ms.

## Shedding load by scheduling delay (replaced)

Version one shed nothing on purpose. With 60% of the CPU that it wanted, visible times went to seconds
and requests timed out. Version two went by *scheduling delay*, which rises whether the
cause is a replica's own requests or its neighbours. CPU use would not do: a starved process uses little.

1. **Requests take turns**, 16 at a time, and wait outside the runtime's queue. Pulling and pushing then
   wait for 16 requests at most. A thread of their own would do as much, but every tide and every
   acknowledgement would pay for waking another thread, also when nothing is short.
2. **Pressure** is reported when six of the last eight probes were 20 ms late. The fleet's gaps stretch.
3. **Refusals** begin 2 s later, or as soon as three probes in a row are 300 ms late. The share refused is
   a function of the present delay, with a range for each kind of work. An integrating controller was
   ruled out on paper: a refusal still costs the HTTP exchange, so it could wind up into refusing writes.

Thirty replicas that wanted 1.6 to 1.8 cores were given one for 20 s, on a machine that was full. One
run each:

| | Writes served | Reads served | Failures other than 429 | Visible p99 |
|---|---|---|---|---|
| The probe queues with the requests | 78% | 76% | 9,200 | 7.7 s |
| The probe is a timer, plus the latest request's wait | 96% | 94% | 0 | 2.9 s |

The first version measured the right thing and failed all the same. Its probe waited in the queue, so
with a backlog of seconds six probes took over ten seconds, and nothing reacted until then. It also
left the requests that were already queued to be served late.

In the second run all refusals fell in the first 5 s, where visible p99 was 2 to 3.9 s. From then on
longer gaps were enough: nothing was refused, and visible p99 was 1.1 to 1.5 s. So the onset is what
misses the target of 2 s. Reacting sooner would risk refusals in the burst of a cold start. With the
present values a cold start of 30 replicas on a full machine refused nothing, with a visible p99 of 963 ms.

After relief the refusals stop within two probes. The gaps take about 5 s to shrink again.

## Shedding load by the time in the replica's own queues

Scheduling delay rises whoever causes it, and that was the defect. The rule above refused requests at the
ordinary peak, in a replica that was stalled but idle, and for the work of watches and of clients without
a token. In none of those cases could a refusal relieve anything.

The missing signal was whether the replica has a lasting queue of its *own* requests, which is what CoDel
asks. `replica/src/load/` now has one measurement: how long the oldest request has waited for its turn.

- Requests begin 16 in a round, in strict order: writes, cached reads, all other reads. Pulling and pushing
  need no turn. They still share the thread, for the reason given above.
- A round counts as 100 ms at most, so one stall cannot look like a queue that has lasted.
- At 250 ms the replica reports a shortage. At 750 ms it refuses new requests of that kind and lower kinds.
- Watches and clients without a token get one turn in each round, and their wait is not measured. So
  does each further read from an HTTP/2 socket that has shown no token, since a flood of PING frames
  makes no request.

Gone are the probe, the count of late probes with its two thresholds, the wait before refusals and the
exception to it, the three ranges with their shares, the share of writes that was always taken, and the
second and third check of a request that had already been let in. Whether a read is cold is now decided
before it begins, by a look in the row cache.

**Refusing on arrival only.** CoDel drops at the head of the queue, but such a 429 has taken as long as
the queue. The price is that a request which was let in can wait much longer than 750 ms, up to its own
timeout. A shorter bound while refusals go on would cure that. It is one more state, and at
55 to 60% of the CPU no request timed out, so it was not added.

### What was measured

Single runs on 8-core virtual machines, with 4 million rows. For 20 s the replicas share fewer cores.
"Share" is those cores over what the replicas used before. Times are p99 in ms.

| Replicas, protocol | Share | Round, report, refusal | Visible | Writes served | Reads served | A 429 | Timeouts |
|---|---|---|---|---|---|---|---|
| 60, HTTP/2 | 51% | the old rule, for 30 s | 1,532 | 99.98% | 99.5% | 606 | 0 |
| | 51% | 16, 250, 1,000 | 1,368 | all | all | | 0 |
| | 50% | 4, 120, 1,000 | 1,286 | all | all | | 0 |
| | 23% | 16, 120, 500 | 3,817 | 98.3% | 67% | 395 | 1,785 |
| 45, HTTP/2 | 32% | 8, 120, 500 | 1,794 | all | 99.9% | 248 | 0 |
| 60, HTTP/1.1 | 52% | the old rule, for 30 s | 7,963 | 92.5% | 88% | 2,507 | 0 |
| | 53% | 16, 250, 1,000 | 2,900 | all | 97% | 766 | 161 |
| | 49% | 16, 120, 500 | 1,974 | 99.9% | 98% | 827 | 0 |
| | 55% | 4, 120, 500 | 3,178 | 98.7% | 95% | 795 | 0 |
| | 50% | 8, 120, 1,000 | 3,473 | 99.9% | 94% | 946 | 149 |
| 48, HTTP/2 | 58% | 16, 120, 500 | 922 | all | all | | 0 |
| | 60% | 16, 250, 500 | 1,417 | all | 99.99% | 141 | 0 |
| | 58% | the old rule, for 30 s | 1,270 | all | 99.99% | 126 | 0 |
| | 56% | **16, 250, 750**, for 30 s | 1,458 | all | all | | 0 |
| 44, HTTP/2, tides every 50 ms | 61% | **16, 250, 750**, for 30 s | 1,122 | all | all | | 0 |
| 48, HTTP/1.1 | 55% | 16, 120, 500 | 1,098 | all | 99.99% | 150 | 0 |
| | 58% | 16, 250, 500 | 1,114 | all | 99.85% | 352 | 0 |
| | 60% | the old rule, for 30 s | 1,442 | 99.8% | 98.9% | 1,212 | 0 |
| | 55% | **16, 250, 750**, for 30 s | 2,146 | all | 97.9% | 528 | 0 |

The bound is 750 ms because 500 failed a unit test: a replica at a tenth of its capacity, stalled for 5 s,
refused new requests while it worked off its backlog.

**HTTP/1.1 still collapses under a deep shortage.** With 44 replicas on one core (43%), the visible p99 was
23 s, 83% of the writes were served, and 22,000 requests timed out. The load ran out of connections too, so the
run is not a result. The likely cause is that each waiting request makes its client open another connection,
which takes no turn. That was not profiled, and the old rule was not run at this share.

Smaller rounds were meant to favour pulling. They did not help with HTTP/1.1, where rounds of 4 refused more writes. A 429 is
decided as soon as the request is read, so its time is the wait until the process runs and reads it.

For a healthy system, 70 replicas started cold on `cloud`, with the machine about 80% busy. All were stopped
together for 300 ms every 10 s, which is 3% of the time.

| | Refused, HTTP/2 | Refused, HTTP/1.1 | Gaps | Cores a replica |
|---|---|---|---|---|
| The old rule | 0 | 751 | as usual | 0.063, 0.065 |
| Report at 120 ms, refusal at 500 | 0 | 0 | with HTTP/1.1, stretched for 5 s after two stalls of four | 0.060, 0.060 |
| Report at 250 ms, refusal at 500 | 0 | 0 | as usual | 0.060, 0.060 |
| **Report at 250 ms, refusal at 750** | 0 | 0 | as usual | 0.064, 0.061 |

So 120 ms is better under a real shortage, and 250 ms was chosen because it does not act on a stall.

**What it does not cover.** Accepting a connection, a TLS handshake and the first reads of a connection
come before any token is known, and take no turn. `/healthz` shares its queue with all other requests
without a token, so a flood of those delays it.

## Small scans, and one context for a read

A scan reserved memory by its `limit`: 4 MiB for 1,000 rows, held through a round trip. An idle replica in
Sydney therefore refused a quarter of 60 scans a second that found ten rows each. A scan now reserves for
100 rows at most, and is charged for more as it meets them, as every read is. All 600 such scans were then served,
with a median of 0.30 s. When memory is short, a large scan may have to begin again with a larger reservation.

Three task-local values followed each read, and the one for admission was set so deep that writes got it
too. So a write with `if_exists`, or a key whose receipt was not cached, was refused as a cold read. There is
now one `ReadContext`, which only reads have.

## Still open: the cold start at full size

With 300 replicas and 400 million rows, `cold-start` on `15df965` filled the machine, and visible p99 was 22 s. Runs with
70 replicas and 4 million rows had refused nothing, so the small runs did not predict it. There were 160,000 timeouts and
112,000 answers of `not_ready`, which the queues should have prevented. One guess is that they bound the requests that wait
to begin, but not those that have begun and wait for the bucket. Another is that the load's resends fed the overload. Neither
has been tested.
