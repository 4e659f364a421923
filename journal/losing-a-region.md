# Losing a region

**The problem.** When US-East died at the peak, with its bucket and the gatherer, the slowest write took 9 s to show, and far replicas refused writes.
The stall was a chain of waits that ran one after another: the suspicion, the search for the term's end, the seals, the fence, the promise, the choice, and then a backlog of 4 MB on cold connections.

**The choice** is to keep every wait that safety needs, to begin each as early as its cause allows, and to move the backlog during them.

## The changes

| Change | The wait that it removes |
|---|---|
| **Tides are sent ahead** (Q36). A compactor runs its term while the takeover is still being decided. | Reading the backlog, the handshakes and slow start now lie within the fence's 1.1 s, or the 2.5 s for a silent place. |
| **A lost region is noticed in the standby's own place.** It fences at once, and seals without searching first. | The standby's tide reader waits for the same dead place, and the search for a lost tide took up to 2 s. That search now runs beside the seals, and holds back only the proposal. |
| **The promise does not wait for a silent place.** A second, patient read of the votes holds back only the acceptance. | The promise and its check followed the 2.5 s. |
| **A reader takes a new term's tides from its own place,** until one acknowledges another. | Each window of the backlog waited for the witness. |
| **A gatherer needs no home.** | Losing only its bucket caused a takeover, and so did that bucket's return. This deleted a timer and most of `NextTerm`. |
| **Gathering returns to a better place only while no writes come.** | A region's return caused a takeover under load. |
| **An awaited log is sealed once its next segment is a second overdue.** | The 2 s for a dead replica's answer began only when the tides flowed again. |

## What they gain

The figures are the slowest write to show at every healthy replica, in ms, from [`region`](../experiments/region/main.rs): virtual time, `cloud`, 12 replicas, the peak's bytes. They were taken before segments had carriers.
*Before* is the median of four seeds, and the others are the worse of two.

| Fault | Before, with proposals | After, with proposals | After, without | Target |
|---|--:|--:|--:|--:|
| US-East fails | 9,220 | 4,583 | **3,813** | 3,000 |
| It falls silent | 8,731 | 5,133 | **4,083** | 4,000 |
| The gatherer dies | 5,038 | 3,743 | **2,964** | 2,000 |
| US-East's bucket falls silent | 6,814 | 2,909 | **3,019** | 1,700 |
| London falls silent | 1,597 | 1,549 | 1,619 | 1,700 |

The second column lacks the last two changes, for awaited logs and for the marks. Writes were refused in three of those faults before, and in none afterwards.
A write that is resent from a dead replica takes **8.3 s** when US-East is lost, where it took 13 to 15. When London is lost it takes **5.5 s**, where it took 6.2. The target is 5.

With 30 replicas and carriers ([`quorum_peak`](../testing/sim/tests/scenarios/quorum_peak.rs), three seeds each), the slowest write of the two losses of US-East shows after 3.3 to 3.8 s. It took 7 and 8.

The changes were measured in steps, on one or two seeds, and **none was switched off alone**:

| Step | Fault | Before | After |
|---|---|--:|--:|
| Tides ahead, the early fence and promise, and readers in their own place | US-East fails | 9,220 | 6,459 |
| The same | The gatherer dies | 5,038 | 3,653 |
| Sealing beside the search, and tides 100 ms apart | US-East fails | 6,459 | 4,583 |
| No home | US-East's bucket falls silent | 6,814 | 2,829 |
| An overdue log is sealed | A resent write, when London falls silent | 6,194 | 5,529 |

On real processes, [the return of US-East](../testing/known-bugs/fixed/returning_region_delays_others.py) under a light load left the slowest write at 0.63 to 0.70 s in seven runs, against 0.61 before it. It had taken over a second.

## The return, on real processes

A quorum of 60 with `--fault kill:site:us-east@4s+17s`, three runs each, in seconds:

| | Before these changes, `022beb02` | After them, `23d84efe` | Target |
|---|---|---|--:|
| The slowest write during the loss | 8.2 to 14.3 | 4.7 to 5.1 | 3 |
| The visible p99 of the 20 s after the return | 2.6 to 3.9 | **5.6 to 8.6** | 1 |

One run with 300 replicas on 24 machines looked the same: 5.0 s during the loss, and 9.4 s afterwards.

**That second figure is the time that the slowest returning replica needs to catch up, less 10 s.** From then on the benchmark counts it as healthy, and every write waits for it.
With 300 replicas it was ready after 18.5 s, and all late writes showed at that moment. The p99 of the saves in London and Sydney stayed at 0.5 s.
Each returning replica sent up to 9,254 GETs on 1,087 new connections, and the fleet's GETs rose from 27,000 to 120,000 a second. So the time depends on the spare CPU of the replicas and the stores. Virtual time has no such cost, and showed 3.5 s.

| Cause | Change |
|---|---|
| Nobody folded for 24 s, so the backlog had the whole outage and up to 10 s more. The region's own bucket lacks those tides. | A compactor that has replaced the epoch's holder as the gatherer claims the epoch at once, if the holder's place is silent. |
| A tide of a backlog cost four requests to two places. It then had no proof for a moment, and the search for one sent six more. | After 24 tides in a row that it did not wait for, a reader sends one GET for each, and lets the later tides prove it. This has no new timer: it is what an overdue probe already did. |

With 24 replicas on a busy machine, one run each, both changes together took a returning replica from 6,864 GETs on 1,108 connections to 3,073 on 548. Both builds were ready in 3.1 s there, with a p99 afterwards of 1.07 and 0.90 s.
Why the earlier changes made the return worse was not isolated. One guess is that new logs used to slow the whole fleet's tides, which left more CPU for those who catch up.

Two wrong leads: on a machine without spare cores, the load's own thread fell 1.8 s behind at the return, which looks like slow saves in every region. And the sheer number of calls that clients have kept waiting seemed to be the cause, but those end with the catch-up.

## An idle reader beside a silent place

Up to 6% of its answers were stale. An absence takes a probe and then a check, 630 ms in all, and shows nothing if the next tide has meanwhile reached any place.
Each extra probe now asks for the following slot too, and such an absence waits until the reader has proven the tide before it. The limit of 1% holds again. On `cloud`, where no answer may be stale, one or two of 3,000 still are in 2 of 24 seeds.
While a place is silent, an idle reader sends six extra probes for each usual one, where it sent two.

## Why sending ahead is safe

Readers learn of a term only from the manifest. Until it is chosen, the term takes no result of a PUT, so its tides all count as in flight. That one rule covers every side effect:
no tide acknowledges another, so the sweeper sees no fork and no reader's age rests on it; no cut is stored, so no standby sees a lost tide; and no log ages towards its seal.
If the seals meet a further tide, the tides that were sent have the wrong base, and the swap names another id.

[The model](../testing/models/quorum/tides.py) passes with both rules, and fails without either (`ahead_acknowledges`, `ahead_keeps_its_id`). It was written after the code, from the argument above.
The patient read of the votes and the later search for a lost tide are only reasoned: each still ends before the proposal.

## What did not help, or was not built

- **Six times the spare connections for compactors** changed the first four faults by -260, +170, -180 and +10 ms, which is noise. It had gained 1.2 s before tides were sent ahead. So had a hot standby, which is no longer needed.
- **Sending ahead at the usual gap** used up the 24 tides that may be in flight on nearly empty ones, and left one of 2 MB for afterwards. They are now 100 ms apart.
- **Fencing as soon as the home fails and the own place lacks a tide** would gain 0.3 s. But a standby whose link to that region is cut sees the same, and would stop a healthy gatherer. So the third place must lack the tide too.
- **A fence's first swap often met a conflict,** since checks read only the mark and never its twin. That took 950 ms and not 340. Both are now read beside the suspicion.
- **Counting a read of any place as a sign of life** hid an outage of the other two. The gatherer then blamed itself for its late tides, and offered its place just when the outage had ended. Tides are now excused while no majority answers.
- **The acceptance's check could stand for the fence's,** and save a round trip to Sydney. But a rival may adopt a value whose check has failed, so every promise would need a new rule. It was not built.
- **Ranking the successors in each tide** was not built. With one voter, the quorum's takeover now uses the distances and staggers of one bucket, so there is one way to take over, but the rules for whose turn it is remain.

## What is left

With US-East gone, the chain has five round trips of 330 ms between London and Sydney, and the fence's 1.1 s. A write may be 0.4 s old when the region fails, and the manifest needs half a round trip more. That is 3.4 s, against a target of 3.

When only the gatherer dies, its successor is chosen after 1.4 s, and Sydney then waits for uploads in slow start. When only its bucket falls silent, the tides land in time, but readers take a second longer to prove them.
A resent write waits for the end of its home's log, which takes about six round trips after the place counts as down.

A proposal from before the takeover holds up the rest of its log until the new term has read every other log (K10). With five proposals a second that added about 0.8 s.

Three runs of the suite miss a deadline, and lose nothing:

- `quorum-takeovers`, seed 1. A compactor relieves a replica beside a place that was rolled back, and the move that replaces this place outbids it. The tides stop for 8 s. A handover should probably wait for the replacement, as the return to a better place does.
- `moves`, seed 7. Both compactors die after many faults, and a replica begins its takeover only after 8.6 s.
- `commands_do_not_stall…`, seed 4. `snapshot create` takes 24 s, against 22. It was not traced.

With one bucket, two of 48 seeds of `every_gatherer_that_dies_after_a_slow_download…` take over in more than 2 s. In seed 0 the standby begins 1.4 s after the death, and its seal's first PUT lands 0.4 s later. Why each takes so long was not found. All 48 passed once the readers were timed differently, so that test is now part of the one that must pass. It may only have moved to other seeds.

While two places keep losing a vote, no term is chosen, since a vote that lacks the promise accepts nothing. It could accept if its twin has that promise. That needs a model, and was not built.

## With one voter

This mode [has been removed](one-protocol.md#why-it-was-removed).

Of 72 scenarios on takeovers, gathering and ages, 63 passed with one voter, on two seeds each. `throttled_recovery` and `half_working` were not run.

| Scenario | What shows |
|---|---|
| `sydney_follows_a_takeover…` | A write takes 2.4 s to show, against 2. |
| `a_write_shows_within_ten_seconds…`, `far_replicas_take_writes…` | They miss their deadlines. Not traced. |
| `a_replica_that_is_stuck_at_a_lost_tide…` | The replica goes on taking writes. Not traced. |
| `a_far_replica_tells_its_true_age…` | A takeover put a seal in the slot of a tide that only its twin had. A sole place now gets the tide, but the scenario was not run again. |
| `an_idle_gatherer_that_dies_between…`, `of_two_standbys_that_seal…` | They wait for a tide's copy, which one voter does not store. |
| Two expected failures | They pass on those two seeds. |
