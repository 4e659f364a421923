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

RESULTS

## Why sending ahead is safe

Readers learn of a term only from the manifest. Until it is chosen, the term takes no result of a PUT, so its tides all count as in flight. That one rule covers every side effect:
no tide acknowledges another, so the sweeper sees no fork and no reader's age rests on it; no cut is stored, so no standby sees a lost tide; and no log ages towards its seal.
If the seals meet a further tide, the tides that were sent have the wrong base, and the swap names another id.

[The model](../testing/models/quorum/tides.py) passes with both rules, and fails without either (`ahead_acknowledges`, `ahead_keeps_its_id`). It was written after the code, from the argument above.
The patient read of the votes and the later search for a lost tide are only reasoned: each still ends before the proposal.

## What did not help, or was not built

- **Six times the spare connections for compactors** changed the four faults by -260, +170, -180 and +10 ms, which is noise. It had gained 1.2 s before tides were sent ahead. So had a hot standby, which is no longer needed.
- **Sending ahead at the usual gap** used up the 24 tides that may be in flight on nearly empty ones, and left one of 2 MB for afterwards. They are now 100 ms apart.
- **Fencing as soon as the home fails and the own place lacks a tide** would gain 0.3 s. But a standby whose link to that region is cut sees the same, and would stop a healthy gatherer. So the third place must lack the tide too.
- **A fence's first swap often met a conflict,** since checks read only the mark and never its twin. That took 950 ms and not 340. Both are now read beside the suspicion.
- **The acceptance's check could stand for the fence's,** and save a round trip to Sydney. But a rival may adopt a value whose check has failed, so every promise would need a new rule. It was not built.
- **Ranking the successors in each tide** was not built. With one voter, the quorum's takeover now uses the distances and staggers of one bucket, so there is one way to take over, but the rules for whose turn it is remain.

## What is left

With US-East gone, the chain has five round trips of 330 ms between London and Sydney, and the fence's 1.1 s. A write may be 0.4 s old when the region fails, and the manifest needs half a round trip more. That is 3.4 s, against a target of 3.

A proposal from before the takeover holds up the rest of its log until the new term has read every other log (K10). With five proposals a second that added 0.8 s.
