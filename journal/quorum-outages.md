# When a bucket is down, and who keeps the marks

A quorum survives a bucket that forgets without a trace only if both others are heard. So two things bound that risk: a bucket must be left out only if it is really down, and forgetting must leave a trace soon.
Independent tests broke both, in [a takeover](bugs/takeover_leaves_out_a_slow_bucket.md), in [a log's end](bugs/slow_bucket_is_left_out_early.md) and [between epochs](bugs/rollback_between_epochs_leaves_no_trace.md).
The models are `outages.py` and `marks.py` in `testing/models/quorum`.

## One judge

Three things said "down": any failed request, a timer in each decision, and a record in each place that the clock alone made down. They are replaced by one record, which only a request's own outcome adds to (rules Q2d and Q2e).

| Option | Outcome |
|---|---|
| Give a seal twice the time | The number of requests varies: a twin, a check of identity, a damaged object. |
| Call a bucket up while its client has any answer | A bucket that takes PUTs and fails GETs would hold up a takeover for ever. |
| Let the clock make a place down, 2.5 s after a failure | One failure in an idle process is then enough. |
| Time each request of an operation, and need two failures 2.5 s apart | Chosen. |

The wait for a request that hangs has steps of 250 ms, so a pause of the process uses up only one. A failure proves only its own instant, for the same reason.
An outage is remembered for 3 s, where it was 15 s. A reader's trials keep meeting a real one, and a bucket that has returned must not be left out for long.

A bucket that has returned and is slow can still be left out until its first answer, so for up to 2.5 s. To rule that out, each decision would have to wait 2.5 s during an outage.

## Only the bucket's own time

The first version of that judge timed a request from the call, with all its attempts. [A takeover forked again](bugs/slow_bucket_forks_the_history_at_a_takeover.md). Five things were held against a bucket that were not its doing:

| What counted | Now |
|---|---|
| The wait for a connection, and a timeout that it caused | Each attempt has a clock, which starts again when it gets its connection. |
| The time of an attempt that got a 503, against its retry | The same. |
| One lost request, even if the budget for repeats allowed no hedge | It takes two attempts. A decision's only attempt is hedged whatever the budget says, at most once a second for each bucket. |
| A request's own failures, while the bucket answered others | Any timely answer to a similar request ends the outage, even one inside an unfinished operation or outside any round. |
| A pause between two failures that came together | An outage runs from when the first failure was noticed to when the last failed attempt was sent. |

A wait for a connection cannot simply be left out, since a lost region takes no connections. So it counts from when the bucket last answered a request of that direction, or got the first one since. A wait for a shared check or for a turn is timed in the same way.

| Option | Outcome |
|---|---|
| A longer limit | The queue for connections has no bound, and every lost region would cost more. |
| Let a decision's request open a connection past the budget | A drain makes a decision for each log, just when the store is slow. It would also leave the retries unfixed. |
| One clock for the operation, which each retry or connection starts again | The hedges to a silent bucket would start it again for ever. |
| Never leave out a bucket that answers others | One key that always fails would stop a takeover for good. So a request that has failed for 10 s does without it. That is the one new timer. |

These were judged by reasoning, and not built. In the tests of `places`, a bucket that is silent, refuses, or takes no connection is still down after 2.5 to 2.8 s. With one request in flight and no budget for a hedge, it takes up to 3.3 s.
A listing is never hedged, so a bucket at which only listings hang is down after a timeout and a retry, 6.5 s.

## Marks that always advance

**Who makes rounds.** The gatherer alone would leave a gap at each takeover, and could not cover a bucket that only it misses. An election would be a third role. So every compactor makes rounds, and a replica that gathers.
A round stores what follows from the marks of the round before, which are 2 s old. Whoever comes second finds that done, so rivals do not speed the counters up. That matters, because a slow read must not seem two rounds behind.
It also saves the read before the write, so a slow bucket is waited for once.

**Without the third bucket.** Let A and C make rounds while B is down, let A be rolled back, and let B return as C goes down. Only C knows of A's loss.

| Option | Outcome |
|---|---|
| No round without all three | The former rule. A rollback of any length hides in an outage. |
| Two places raise their counters | The model's `two_raise_counters`: A passes C's record, and the trace is gone when C returns. |
| A chain of hashes | It needs a history in each mark, and a new field that the released program would drop. |
| A count for each pair | Chosen. Rounds with B never touch A's count with C. |

The counts follow the three counters in the mark's list, which the released program reads and keeps. A quorum that has had no outage stores the same bytes as before.
That program takes the highest number in the list for the last round. So if a list has spent longer in outages than outside them, its `status` wrongly says that the buckets take no writes.

The model corrected two guesses. After a lost write, the first round only brings the pair back in step, so a trace can take three rounds and not two.
And a keeper that had paused could lift a mark by two steps, which hid a rollback. A round now leaves a mark alone that is older than what it has heard of it.
