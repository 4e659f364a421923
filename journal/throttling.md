# Slowing down on a throttled store

**Partly superseded.** The designs are in the order in which they were tried. [The vote on the gaps](#each-replica-limits-itself-and-the-fleet-votes-on-the-gaps) is the present one.

## The problem

A new bucket is one partition, with 3,500 writes and 5,500 reads a second. The peak wants 3,000 PUTs, as
many deletes, and 8,000 GETs before any cold read. Version one answered each 503 with retries, hedges and
wider windows. A tenth of the fleet on a tenth of a partition saved 20 of 3,000 writes a second.

[The vote on the gaps](#each-replica-limits-itself-and-the-fleet-votes-on-the-gaps) is the present rule. The sections before it describe the two earlier rules.

## Who decides

Each replica could slow its own pushes when its own PUTs are throttled. But it sends ten a second, so it
needs many seconds to tell 2% from chance, and it cannot reduce the tide GETs at all. The gatherer sends
3,500 requests a second and already writes to everyone. So it decides: each level doubles the tide gap,
up to 320 ms, and the tide tells the replicas to push no more often. Replicas that are short of CPU ask
for the same through a flag in their segments. The levels are discrete because every change of the gap
makes some probes miss.

Cold reads are [rationed](fetch-limits.md) separately. The gatherer reacts at 1% of requests throttled, which
is less than the cold reads' limit settles at, so the gaps stay long while cold reads are being refused.

The sweeper used to delete ten seconds' segments at once. Each key counts as a write, so that took all of
the store's capacity for several seconds. It now spreads them over eight seconds.

## The first version oscillated

45 replicas with their share of one partition, `cloud`, and no reads. One run each:

| | Visible p50 / p99, ms | Writes refused | Throttled a second |
|---|---|---|---|
| A level falls after 1.5 s without throttling | 844 / 3,883 | 149 | 389 |
| **Held five times as long after each relapse; probes back off** | 758 / 1,778 | 0 | 15 |

The first relaxed to the full rate every 17 s, and each time GETs rose to nearly four times the limit for
three seconds. Readers fell behind, so they asked for 24 tides at once, and each failure was retried
three times. My guess had been that stretching the gap would end that by itself. But a reader that is
behind does not care about the gap. Now a throttled probe is retried once, and each failure halves the
number of slots that a reader asks for, as TCP does with its window.

The longer hold applies only to throttling. A shortage of CPU can end at any moment, so that level falls
after 1.5 s.

## Saying which shortage it is

A segment had one flag for "throttled" and "short of CPU", and the gatherer read it as CPU. So when only the
replicas' PUTs were throttled, the gaps shrank again after 1.5 s, which is the oscillation described above.
This was found by reading the code. The flag was given a value for each shortage. The next change
replaced that value by counts, so the flag now means only CPU. It was not measured by itself.

## One decision for the gaps and the cold reads

Two rules reacted to throttling, and both acted on blips. After 0.3 s of 503s a replica refused 32% of its
cold reads from 2 to 9 s later. After three blips of 0.1 s, the fleet still had 3.3 tides a second, in
place of 14.3, when 20 s had passed. The gaps also stretched to at most four times the usual gap, which
is too little with tides every 50 ms.

The missing signal was **how long the throttling has lasted**. One replica cannot know that, since at 2%
it sees a 503 every three seconds. So segments now carry their replica's counts, and
the gatherer decides for everyone:

- Nothing is done until throttling has gone on for 2.2 s. A blip of 1 s can be reported over 2 s.
- The gap then goes straight to 320 ms, whatever the usual gap is.
- The fleet is to make 10% fewer reads than the store served. What the longer gap does not save is taken
  from the replicas that fetch most, by one limit that each tide announces.
- Without throttling, the limit grows at a rate that rises with time, and ends after 8 s. The gap then shrinks
  in the same way, twice as fast. A shorter gap makes no probe miss, so the gap no longer needs levels or a hold.

A replica keeps a token bucket. It also refuses cold reads while its own reads are being throttled, and for
0.6 s after. That was not in the plan, but the decision travels in a tide, and unlimited cold
reads would make the GETs of that tide fail too.

Sixty replicas with 4 million rows on an 8-core virtual machine, `partition` (700 writes and 1,100 reads a
second). The target of 2,000 GETs a second for cold reads is 400 at this size. One line is one run.

| Rule | Usual gap | Visible p99, ms | Snapshot GETs a second | Tide GETs a second | Throttled a second | Cold read p99 in Sydney, ms |
|---|--:|--:|--:|--:|--:|--:|
| Two rules | 70 | 1,417 | 566 | 261 | 34 | 848 |
| Two rules | 70 | 1,204 | 562 | 262 | 35 | 729 |
| Two rules | 50 | 1,450 | 371 | 359 | 54 | 1,012 |
| One decision | 70 | 1,376 | 627 | 226 | 32 | 655 |
| One decision | 50 | 1,434 | 635 | 226 | 31 | 651 |
| One decision, with the later changes to the pool | 50 | 1,507 | 618 | 235 | 47 | 696 |
| The same, with 40 million rows | 50 | 1,450 | 618 | 238 | 34 | 655 |

Every run saved every write, had no failure but 429, and refused within 11 ms at p99. So the timeouts of
the full-size run did not appear at this size with either rule. The likely cause has gone: one read could
wait 3 s for the token bucket on each try, and now waits 1 s at most. After the two tests of blips above,
no read failed, and there were 14.3 tides a second.

### What failed

These were judged by `cold_reads_leave_room_for_tides_when_the_store_throttles`, which allows 59 slow
refusals in 6,000 reads.

- **A first limit from each replica's latest rate.** Until there is a limit, a replica alternates between
  refusing everything and fetching freely. The first limit was anything from 3 to 138 fetches a second, where
  about 70 were right. Summing over the episode gave 24 to 40, and came late, since the served fetches
  hid how many more were wanted. With the refused reads counted as demand, it was 56 or 57.
- **A small rate, in place of refusing, while a replica's own reads are throttled.** The one read that waited for
  that rate often held the fetch of an index, and all other reads waited behind it: up to 182 slow refusals.
- **The next decision after 1 s.** The reports did not yet show the first decision, so the limit was cut twice.
- **No limit while most reads are throttled**, to tell an outage from a limit. In the model of 300 replicas, a
  fleet that wants ten times the capacity then never got a limit. Now only a store that serves no fetch at all sets none.
- **A gap that shrinks as slowly as the limit grows.** From 320 to 50 ms it was not back 15 s after a shortage. The
  runs above were made before that was changed.

Sixteen trials varied five constants, each on 18 seeds. The chosen set had 14 to 46 slow refusals.

### One replica's 503s slowed all the others

The counts were simply added up. With six replicas, of which one alone got 503 for 30% of its requests, the
gap stretched, and a healthy replica refused half of its 100 cold reads a second after 10 s. No decision could
end those 503s, so the limit kept falling.

A store's shortage reaches every client. So each round now leaves out up to half of the replicas: those with
the most 503s in earlier rounds. With two of six replicas failing in that way, the healthy one refused nothing.
Three other ways were considered, and not built:

- **Leave out the worst of the same round.** At 2% that removes every replica that saw a 503.
- **Leave out one replica.** An endpoint usually serves a region.
- **Wait until most replicas have seen a 503.** With long gaps that takes seconds, at every decision.

### Two blips set the lowest limit

Two blips of 1 s, with 1 or 2 s between them, count as one episode. The first decision only stretched the gaps. The
second came 1.5 s later and knew only the second blip, in which hardly a fetch was served. With six replicas, of
which one made 100 cold reads a second, about 90% of those were refused for 8 s.

After a decision that sets no limit, the next now waits for a whole further episode. In six such runs nothing
was refused from 1 s after the blips. These did less:

- **2.2 s between all decisions** still refused in three runs of six.
- **Keeping the counts until a limit is set** refused in none of six, but did in the simulator.
- **No limit in the decision that stretches the gaps** made the limit too late for a real shortage.

### Throttled tides starved each other

With a limit of 25 writes a second, `a_limit_on_writes_stretches_the_gaps_and_refuses_no_cold_read` failed 12 of
150 seeds. The gatherer kept 24 tides and their copies in flight, and all of them were retried. The oldest, which
readers wait for, got no larger share than the rest. One term added two tides to the chain in 3.4 s. So a standby
took over every two or three seconds, and each new gatherer began its wait of 2.2 s again, at the usual gap.

| Change | Seeds that failed |
|---|--:|
| A new gatherer keeps the stretched gap | 20 of 300 |
| Each tide says how long the throttling has lasted | 14 of 300 |
| **Two tides in flight while the gatherer's own writes are throttled** | 0 of 300 |

The first two did little by themselves, since the tides that held the decision never joined the chain. The third passes
the scenario, and cuts the throttled writes of 12 seeds from 245-581 to 51-172. But takeovers go on, and each one still
forgot the stretched gap. So the second was kept as well. Over 60 seeds:

| | Takeovers in 12 s | Rounds with a stretched gap, after the first 4 s |
|---|--:|--:|
| Before | 1.1 | 79% |
| Two tides in flight | 1.5 | 66% |
| **And each tide says how long the throttling has lasted** | 1.1 | 95% |

### The limit on fetches ended during a shortage

`cold_reads_leave_room_for_tides_when_the_store_throttles` sometimes had up to 89 slow refusals, where 59 are allowed.
In most of the traces that were read, the limit was still so low after 8 s that no throttling had been reported. It
ended, and the replicas fetched freely. In one, a report from before the first decision had also cut the limit again, 1.6 s later.

| Growth of the limit in 8 s | Time between decisions | Seeds that failed, of 400 |
|--:|--:|--:|
| 2.2 times | 1.5 s | 7 |
| 2.7 times | 1.5 s | 4 |
| 3.0 times | 1.5 s | 9 |
| 2.2 times | 2.1 s | 7 |
| **2.7 times** | **1.8 s** | 2 |

On 600 other seeds, the first row failed 5 and the last 3. So the failure is somewhat rarer, and is not removed.
A limit that is too low cannot be told from a shortage that
has ended, except by exceeding it. With 2.1 s the model of 300 replicas fails its test. Growth with the third or
fourth power of the time overshot, and failed 53 and 104 of 300 seeds. One retry of a throttled fetch ended the slow
refusals, but a replica then refused writes on up to 5 of 300 seeds, which is worse.

### The limits of that rule

- A tide whose PUT is throttled several times is late enough to cause a takeover.
- An outage of 503s that lasts longer than 2 s can leave a low limit for 8 s after its end.
- If the store's capacity rises but stays below the demand, the limit on fetches ends after 8 s, and the fleet is throttled
  again for up to 5 s. The rule before this one did not do that in its model. [The numbers](changed-tests.md#a-third-reading).
- The gaps are normal only up to 15 s after a real shortage has ended. Until then a blip counts as its return.
- Two blips of 1 s with up to 2 s between them stretch the gaps for about 10 s. They still set a limit if cold reads
  are a large part of all reads, since the reads served during a blip understate the capacity.
- The gatherer's own requests always count, so 503s for it alone slow the fleet.
- A store that keeps refusing over 1% of requests at random is taken to be short of capacity.

## Each replica limits itself, and the fleet votes on the gaps

The gatherer's decision measured worse than the two rules that it replaced, and the corrections above did not
change that. It had three faults of design:

- **It was late.** Reports and decisions travelled in segments and tides, which were themselves throttled. So it needed
  2.2 s to rule out a blip of 1 s, and 1.8 s to see the effect of a decision.
- **It acted at 1%,** so it could not tell a shortage from requests that fail at random.
- **It added up all 503s,** although longer gaps relieve only the tides and logs, and a limit only the fetches.

How long throttling has lasted can be measured by one replica after all, because a shortage *begins* with a
large share of 503s. Only a fleet that has adapted sees them rarely. So
[`store/throttling`](../crates/bucket/src/client/throttling/mod.rs) now works as follows:

- An episode starts when a tenth of the process's requests are throttled. Each 503 then sets a limit on all of its reads, at 0.4
  of the rate at which they were served. Fetches get what the other reads leave, and at least a quarter.
- Between 503s the limit rises, without bound as a timeout approaches. So it has no end at which it jumps.
- That timeout is 0.5 s for a blip, and 9 s once the 503s have lasted over a second. The time runs from the first
  *answer* to the *sending* of a later request, so no delay can make a blip look longer.
- A segment has one flag: its replica has such a lasting shortage, and tides or segments were among the throttled. The
  gap goes to 320 ms while more than half of the replicas that push set it. That is part of the rule for the CPU.
- The tide repeats the flag. While it does, a single 503 counts as a shortage.

The counts in segments, the two values in tides and the gatherer's controller have gone.

### What was tried

About 2,000 sets of values were run in a model of 300 replicas that is now the unit test. Most of the better sets throttled 1.5 to
3% once settled. The structure mattered more than the values, and the model missed one fault that real processes showed.

| Variant | Result |
|---|---|
| A step up for each served read, and a step down for each 503 | No better than a rise with time alone, with two more constants |
| A limit that stays constant and then ends | 26 to 33% throttled in the second in which it ends, against 10 to 20% |
| Any 503 keeps a shortage alive, with no flag in the tides | With 2% of random 503s, a quiet replica now and then sees a large share by chance, and would then stay limited permanently. A fifth of the replicas also never noticed a slight shortage. |
| Only a large share keeps it alive, unless the tides have the flag | 5 to 7% throttled where one replica makes all the cold reads, against 2% |
| Counting from 2.5 recent 503s, in place of 3.5 | 2% of random 503s refused up to 170 reads a second |
| A limit on fetches alone, at 0.1 or 0.3 of the served rate, with a steep rise | Passed the model. On real processes all replicas fell too far together, and then overshot together every 7 s: see below. |
| The same at half of the recent rate of fetches | Steady on real processes. But fetches have nearly stopped by the time that the gaps are stretched, so the first limit was far too low. The scenario of cold reads failed about half of its seeds. |
| A throttled fetch is retried after 4 ms, and not 100 | 97 throttled GETs in that scenario, against 79 |
| It is not retried while a tenth are throttled | 18 slow refusals in that scenario, against 11 |

`partition`, with 60 replicas and 4 million rows on an 8-core virtual machine. Each figure is one run.

| Rule | Visible p99, ms | Snapshot GETs a second | Throttled a second |
|---|--:|--:|--:|
| The gatherer's decision | 1,303 | 613 | 36 |
| A limit on fetches alone, at 0.1 of the served rate | 1,499 | 512 | 62 |
| The same at 0.3, and at 0.1 while a tenth are throttled | 3,146 | 532 | 128 |
| **A limit on all reads, at 0.4** | 1,647, 1,516, 1,532 | 620, 616, 606 | 55, 60, 60 |

So once settled it is somewhat worse than the gatherer's decision at this size, where that never swung. It has not been run at full
size. With a third of the reads and a fifth of the writes, a limit at 0.5 that rose more slowly equalled the gatherer's decision:
1,442 ms and 37 throttled, against 1,425 and 40. Such limits missed the bounds of the model's first seconds and of the scenario by a little.

In the model, a fleet that wants twice the capacity has 2.8% throttled from 2 to 8 s, where the gatherer's decision had 38 to 74%.

The scenario also showed a far reader that fell over 3 s behind in the first seconds, so that its replica refused a write. After a
few failures its window was the next two *slots*, although it already had most of the slots behind them. So it filled one hole in
each round trip. The window now counts only the slots that are missing.

### Known limits

- A store saves up its allowance for a second, so a fleet learns of a limit only after exceeding it. A small fleet does so
  together, every few seconds: about 85 throttled GETs in 2,500 in the scenario of cold reads.
- The votes travel in segments, which a throttled gatherer reads late. The gaps stretch 2 to 3 s after the first 503.
- Replicas that start on a throttled store fetch their indexes within the limit. The slowest of 60 was ready after 12 s, and not 5.5 s.
- That scenario still fails 2 of 300 seeds, with 80 and 92 slow refusals where 59 are allowed. The likely cause is a throttled fetch of an
  index, for which many reads wait before they are refused.
- The gaps are normal only up to 15 s after a real shortage. For 22 s after it, a blip counts as its return.
- Two blips with less than 1.25 s between them count as a shortage.
- If one replica makes all the cold reads, it gets most of the 503s, and the others stop voting. The gaps then shrink and stretch again
  about every 14 s. In the model whose tides follow the vote, 4.7% are throttled and 2,956 fetches a second are served. The gatherer's
  decision had 2.4% and 3,658 in its own model. Its test demanded 3% and 3,000. This rule misses that, and is tested for 5% and 2,900.
- If longer gaps leave room for all cold reads, the fleet meets the limit again about every 15 s. In that model it then refuses 13% of them.
- After a real shortage, a store that goes on failing requests at random keeps the fleet slowed. In the model with a fixed rate of tides, 30 replicas that each want
  100 fetches a second were normal 15 s after the shortage with 0.2% of random 503s, and after 66 s with 0.5%. With 1% they never were, and
  refused 81% of their cold reads. That was [fixed later](bugs/random_503s_prolong_a_shortage.md).
- A tide whose PUT is throttled several times is late enough to cause a takeover.

## No takeover on a throttled store

The audit's round `throttled-1` failed (seven replicas, two compactors, 80 writes and 300 reads a second). No tide came for 85 s,
of which 77 had no clients and no faults, only `export` and `verify`. No saved write was lost. The machine was badly overloaded, but that was not the cause:
the simulator shows the same stall.

### The cause

The store's files showed that the gatherer had died with copies of tides 75 and 76 stored, and their slots free. That is a
normal state. But it makes the check of the free slot probe 32 more copies, so the check has over 40 requests in place of 9. Every
tide reader runs that check while no tide comes, and a standby must pass it before it seals.

One request that stayed throttled failed the whole check, and the next check began as soon as 250 ms after the last had begun. So the
checks kept the store throttled, and the throttling failed the checks. That is a metastable failure. The existing defences did not
reach it: the limit on reads holds back only fetches, and longer gaps are announced in tides, of which there were none.

The first guess also blamed the retries of compaction. They were a victim: the stall went on after both compactors were killed, and
it appears in the simulator without any compactor.

### The options

The two scenarios named `*_takes_over_after_unconfirmed_tides_while_the_store_throttles` build that state, restart five of seven
replicas, and demand convergence in 10 s while the limit stays. The table has the seconds until all replicas take writes, as median
and maximum. A run was stopped after 60 s.

| Change | Seeds | With compactors | Without | Runs over 10 s |
|---|--:|--:|--:|--:|
| None | 12 | all stalled | 5 stalled | 21 of 24 |
| Wait 1.3 s after a failed check | 12 | 11 stalled | 2 stalled | 16 of 24 |
| Only standbys probe the later copies | 12 | all stalled | 1 stalled | 13 of 24 |
| A: a check repeats only its throttled requests | 48 | 10.8, 13.4 | 9.2, 13.2 | 49 of 96 |
| B: a throttled process probes a stopped log every 320 ms | 48 | 29 stalled | 7.4, 11.2 | 46 of 96 |
| A and B | 48 | 8.4, 10.6 | 7.4, 8.9 | 1 of 96 |
| A and B, and only standbys probe the later copies | 48 | 7.3, 8.4 | 5.6, 6.6 | 0 of 96 |
| **A and B, and C: a throttled standby reads no logs before its seal** | 48 | 7.7, 9.6 | 7.4, 8.9 | 0 of 96 |
| For comparison, a store without a limit on reads | 6 | 3.0, 3.0 | 4.4, 4.7 | 0 of 12 |

A removes the cause: a served request is no longer wasted, so a check ends however small the process's share is. Pauses of 50 and 600 ms
were no better than 200. But A alone was slow. The probes of stopped logs, by nine tide readers and by two preparing compactors, wanted about
350 reads a second by themselves. B and C remove most of those. They use the existing limit on reads as their signal, so none of the
three acts without 503s.

Leaving the later copies to the standbys was the fastest. It was not taken, because a reader would then report itself current where those
copies prove that a tide was lost.

After the change, the audit's rounds `throttled-1` to `throttled-3` were run once each, and passed. Real processes do not repeat a run, so
those rounds need not have met unconfirmed tides. The scenarios are the regression test.

### What is left

The first two points were [fixed later](bugs/throttled_fleet_never_recovers.md).

- With 30 replicas and 550 reads a second, which is the target fleet's share of one partition, all 6 runs stalled before. Now a new term
  begins within 9 s in all of 12 runs, but all replicas take writes only after up to 15.4 s, and 11 runs exceed 10 s. That misses P5 while the store
  stays at that limit and 28 of the 30 replicas start at once. It was not run with 300 replicas.
- Restoring a lost tide still starts again if one of its few requests stays throttled.
- A compaction that is throttled still starts again from its beginning.
