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

## Shedding load when the CPU is short

Version one shed nothing on purpose. With 60% of the CPU that it wanted, visible times went to seconds
and requests timed out. `replica/src/load.rs` now goes by *scheduling delay*, which rises whether the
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
