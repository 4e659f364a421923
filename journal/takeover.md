# Taking over quickly, and not too quickly

## Slow work must be finished by someone

One burst of large writes made a tide that took longer to upload than the standby waited. The standby
took over, had the same tide to store, and was replaced in its turn, for ever.

Two rules were built against that, and both have been removed.

- *A takeover that moved no log forward doubles the next wait.* Each new gatherer first stores a few small
  tides from the other logs, which reset the doubling, and is replaced when it reaches the large segments.
  That was `slow` 5001. Crashes doubled the wait too, which delayed recovery.
- *Before a large tide, ask the standbys for more time, and let each term double the request.* A term that
  needed over 4 s to download the segments had forgotten the request by then, so two compactors on links of
  5 MB/s replaced each other for ever. The request also delayed the takeover from a dead gatherer by up to
  120 s, which was an exception to P5.

Both guessed at what a standby needs to know: whether the gatherer is alive. Now a living gatherer
[says so](../crates/gatherer/src/signals.rs), and a dead one cannot make anyone wait.

- **A heartbeat.** While a tide is slow to upload, its gatherer overwrites a small object ten times a
  second. It stops after 2 s for each megabyte in flight, so one whose uploads never finish is replaced.
  A standby reads the object while it prepares, which adds no round trip. The object holds the age of the
  silence, or else a replica that first looks after 3 s would wait a second time for a dead gatherer.
- **A count of false takeovers.** A stalled CPU sends no heartbeat. So a gatherer that finds itself
  replaced adds one to a count, and each doubles the timeouts. Every term begins with a drain, and its
  header says when that has reached the end or the damage of every log. The count is stored under that tide. So it
  ends when the whole backlog is gathered, and small segments do not end it.

Both objects lie in `copies/`, which the sweeper lists and every gatherer may write already. A folder of
their own would have cost another LIST for each snapshot. The header keeps one bit, which tells readers to
send one GET at a time for the next tide. At most 8 MiB of tides are begun at once, and large ones are sent
from a background thread. A gatherer no longer counts its own stall as time in which it could not read the bucket.

With ten writes of 4 MB and links of 5 MB/s, on real processes, seven showed after 24 s and one takeover.

The first version failed the scenario in which a segment takes 5 s to decode. A replica took over and decoded
it, was asked to hand over, and threw it away. The compactor then decoded it before its seal, missed its
turn, and a replica took over again. Now a compactor whose wait was extended seals first. Counting such a
handover as a false takeover was not enough: nobody gathered during the doubled waits, and one seed took
over 120 s. So a replica finishes its backlog first, within a limit in case it is too weak ever to do so.

A standby that had seen a heartbeat stopped reading it one estimated round trip before its deadline, in
order to prepare. In one run that was 350 ms before its seal, and it missed three signs of a living gatherer.
It now goes on reading while it prepares.

Other options:

- *Double after every short term, or after every term without a drain.* A few crashes in a row would then
  break the promise of convergence within 10 s.
- *Let a term move no log until it has read the first pending segment of each.* Every takeover would wait
  for the slowest of 300 GETs.

The count was first stored under the last complete drain. But a log that waits for `repair` stops every
drain, and a handover with a backlog counted too. After six restarts of the only compactor, the fleet stalled
for 18 s. Now damage ends a log's backlog, and a gatherer's own timeouts return to normal at the same moment.
A handover no longer counts, since it shows no slow work. If the compactor is then too slow, it is replaced,
and that counts. So every doubling follows a silence of a living gatherer that outlasted the wait before it.

Storing the length of that silence in place of a count was rejected. A gatherer that was paused for a minute
would store a minute, where it now doubles the wait once. One that is cut short does not know how long its
work would have taken.

What remains: a gatherer that dies after false takeovers, and before the backlog is gathered, is replaced
later by the doubled wait, which [now has a limit](bugs/pauses_then_death_stall_fleet.md) unless the CPU was the cause. That is about twice the longest silence of a living gatherer, and more if several
were replaced before the first of them had counted. A store that limits writes to one object, as Google's does, may refuse heartbeats, which leaves only
the count. That has not been tried.

## A replica that starts while the tides stall

In `faults` 200882 a replica started during a stall, saved writes for 4 s, and then refused them to the end of
the run, although it read every tide. Its [estimate of the tides' delay](../crates/log/src/delay.rs) was wrong.

| Defect | Fix |
|---|---|
| It had probed 24 slots ahead at its start. One of those misses became the estimate's only lower bound, 4.3 s below the upper. Freshness is judged by the lower bound, so it believed that it was over 3 s behind until that sample aged out. | A miss counts only if it is shortly before the hit. |
| Its first estimate came from tides that it read late, so it really was about a second behind. The check for that needed up to 32 tides. | A new estimate is checked at every slot until a check misses. |
| With no estimate, the old misses made it fetch one tide for each round trip. Only the first fix brought this out. | Misses from before the previous entry was found are asked again. |

The scenario needs gaps that shrink at the right moment. Without the fixes, 1 of 100 seeds refused writes, and 108
reads were stale. Five earlier versions of the scenario never refused.

The audit's replica that saved only after 10.4 s had another cause: it waited 8.5 s for a takeover. That fits the
old doubling, since a paused and a cut-off compactor each ended a term without progress, on top of the long
gaps of a throttled store. The run cannot be replayed, so this is not confirmed.

## The steps of a takeover

In version one they ran one after another: 700 ms of silence, the seal, the manifest, several round trips
to read a second's backlog from each log, and then the tide. Ruling out a [lost tide](lost-objects.md)
added another round trip.

A standby that follows the logs all the time would remove the longest step, for another 3,500 GETs a
second, which is 5% of the bill. It gets the same by starting 400 ms before it would take over, when a
tide is two gaps overdue. The check for a lost tide runs in that time too. The wait now counts from when
the first probe that missed was sent, and is 400 ms and two gaps.

Three kills in each run, with 45 replicas on an 8-core machine, at the standard latency. Commit `1e7f9ec`
has the switch (`TIDEMARK_TRY=read-after-seal`). Times are in ms.

| | Visible p99 of the whole run | Worst write |
|---|---|---|
| **Reading the logs while waiting** | 1,180, 1,188, 1,188 | 1,699, 1,969, 1,881 |
| Reading them after the seal | 1,851, 1,876 | 2,266, 2,433 |

The second row's machine was slower (its median was 504 ms against 455), so the gain is somewhat less
than it looks. The worst write is usually one whose session had just moved to another replica, and which
waited there for the takeover before it could be stamped.

## Waiting for a replica that has stepped down

A handover before the backlog is gathered once counted as a false takeover, so that the replicas gave a slow
compactor more time. But the count doubled the compactor's own timeout too. When a random run's faults had ended, it asked a
replica to stop, and then waited 8 s for that replica's next tide (`clocks` 10005130 and 10010438, `keyed`
10016788). If a replica took over again meanwhile, the count rose again (`clocks` 10009085).

A longer timeout protects a live gatherer, and a compactor has no reason to protect one that it is asking to
stop. It now uses the plain timeout for a replica's term. Its own term is protected as before.

## Far readers after a takeover

With a paused gatherer, the worst visible time was 2.2 to 2.7 s at full size. The simulator gave 2.15 s with twelve replicas, so
most of that was round trips. This is one trace at the standard latency, in ms after the pause:

| | Before | After |
|---|--:|--:|
| The seal is stored | 556 | 559 |
| The new term's first tide is stored | 733 | 734 |
| A GET from Sydney finds the seal | 728 | 615 |
| One finds the first tide | 1,055 | 933 |
| One finds the second tide | 1,373 | 942 |

The slowest write belongs to a session that has just moved to Sydney. It waits for the first tide, and then for one
of its own, so it pays for both delays. No timeout was changed.

- **The first free slot was probed once in each round trip,** until a late probe had shown that the log had stopped. It is now probed
  once in each gap as soon as the slot after it has missed too.
- **After the seal, the reader asked for one tide.** It now asks for as many as fit in its round trip.
- **It then had no estimate of the new gatherer's delay,** so it asked for 24 slots, and again a round trip later. But a hit in one
  slot and a miss in a later one already bracket that delay. A reader without an estimate now uses that. At first any later slot
  counted. But the slots behind a seal stay free for ever, so a replica that was catching up 21 s behind called its answers fresh at the
  end of each old term. The audit found that. Now only the very next slot counts.
- **The standby asked each log for 16 segments,** of which about four existed: 151 of 192 GETs missed. At full size that is 4,800 GETs just
  before the seal. Its window now starts at four and grows, and it sent 112. This gains no time with twelve logs.

| Worst visible time, ms | Before | After |
|---|---|---|
| Simulator, standard latency, mean of 12 seeds | 2,148 | 1,668 |
| Simulator, `cloud` | 1,805 | 1,562 |
| `gatherer-frozen`, 60 replicas and 4 million rows on an 8-core virtual machine | 1,880, 1,703, 2,182 | 1,550, 1,523, 1,468; in a second run 1,889, 1,490, 1,601; in a third 1,548, 1,574, 1,805 |
| `gatherer-killed` on `cloud`, the same | 2,173, 1,892, 1,855 | 2,050, 1,784, 1,857; in a second run 2,302, 1,977, 1,822 |

Real processes on `cloud` gain nothing. The likely reason is TCP's slow start, which the simulator lacks: the first tide has the
writes of a dozen, and needs about three round trips on one connection. Cutting it into several tides was not tried.

Overlapping the seal's check with the first tide would save 80 ms near the bucket. Sydney would gain nothing, since it asks for that tide
200 ms after it is stored.

## Heartbeats that were missed, or waited for too long

`gatherers_that_die_during_a_long_upload_are_replaced_as_fast_as_any` failed 5 of 48 seeds, for two reasons.

- A standby stopped reading the heartbeat once another answer was expected after its deadline. On a slow link that estimate
  was high. In seed 34 it read once, 22 ms before the first sign was stored, and sealed 300 ms later. Reading until the
  deadline still failed 5 of 144 seeds, because the standby's own download of the backlog delayed the answers. It now seals only
  after the answer to a request from shortly before the deadline. On a free link that answer comes in time.
  With both corrections, 144 seeds pass.
- After a tide without writes, the timeout includes the second for which an idle gatherer pauses. That second was also
  added after each heartbeat, although a gatherer that sends heartbeats has already cut its next tide. It is now left out.

## What still stops a takeover, or causes a needless one

Both have since been fixed: [the first](bugs/no_takeover_without_the_manifest.md) nearly, and [the second](bugs/gatherers_on_slow_links_replace_each_other.md).

- **Nobody may PUT the manifest** (`a_fleet_that_cannot_swap_the_manifest_takes_over`). Writes are saved, and spread once the swap is allowed again. The promises cover a store without LIST or DELETE,
  but not one that refuses PUTs. A term that began without the swap could lose its writes after a rollback (rule X6), so it waits.
- **Every link is slower than about 300 kB/s** (`gatherers_on_equally_slow_links_do_not_replace_each_other`). A reader has several GETs of one slot in flight, and each that hits downloads a large
  segment, so the other reads time out and the gatherer offers its place. It may also claim time for an upload only as if it stored 500 kB a second. That limit lets a faster standby replace it,
  and it cannot know that there is none. In the simulator at 100 kB/s, one write of 340 kB did not show within 400 s. [One attempt](bugs/long_download_causes_an_offer.md) cured only the download.
