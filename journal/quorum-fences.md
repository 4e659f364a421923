# Leases and fences in a quorum

**The problem.** A place that is emptied forgets its seals and its entries, and goes on answering. Format 4 had four separate defences, each with a timer: a check that was cached for 1 s,
a reader's trust for 3 s, a gatherer's search for seals after a stall, and an owner's second look after 2 s. Segments, a reader's 404s and the manifests had none.
An independent test [lost 4 s of saved writes](bugs/returning_replica_saves_into_an_emptied_place.md) that way, and the model showed that the reader's trust could outlast a takeover.

**The choice** is [three rules](../docs/protocol/quorum-fences.md): an absence needs a later check, an entry needs a lease, and a sealer that does without a place fences and waits.

## Options

| Option | Result |
|---|---|
| A check after every answer, with no timer | Safe without any limit, but every save and tide takes a second round trip. It is used for absences and for swaps, which are rare or already degraded. |
| A lease alone | The model loses an entry (`no_fence`): the writer renews its lease while the sealer waits. |
| No fence, but the sealer waits after it has seen the entry before the slot | Reasoned only. It covers a busy writer, whose last entry dates its next. An idle one would have to read the slot and the mark in order, which is the second round trip again. |
| A fence that only ends leases, and a second write that *closes* the log | Safe, and the first design. The fence could be sent at mere suspicion, about 0.3 s sooner. It needs two sets in the mark and two writes. Without the close, lost seals reopen the log (`fence_only_ends_leases`). |
| **One fence that stops its writer for ever** | Chosen. One set and one write, and the model finds it safe under the same faults. Seals stop a writer anyway, so a fence that is sent with them does no more harm. But a live gatherer that is replaced beside a dead place stops the tides for 2 s. With a close, it could go on during the wait. |
| Fences for ballots too | Every swap beside a dead place would wait 1.1 s. A check after the acceptance costs one round trip, and needs no timer (`ballots`). |
| Renewals by a background task | An idle process would pay 11 GETs a second. Checks are sent beside requests instead. |

## What it costs

All figures are from the simulator.

- **A healthy save or tide:** no round trip. An idle replica sends 4.3 checks a second, where its trust took 4. One whose far places are about equally near sends about 7, beside 18 probes.
- **A swap,** and so a takeover: one more round trip to the second place.
- **A takeover or a log's end without one place:** a write of the marks, 1.1 s, and a round trip. Beside a silent place, much of that lies within the 2.5 s for which it is awaited anyway.
- **An idle reader beside a silent place** sends three times the probes. Even so, 2% of London's answers and 6% of Sydney's are stale while London's place is silent. The limit was 1%.
- **Losing US-East at the peak:** the tides stop for 4.5 s, of which the fence and the checks take about 2. Sydney then reads a larger backlog in slow start, and some replicas refuse writes (W7). Writes show after 7 s.

## What went wrong on the way

- **The fence did not overlap the wait for a silent place.** A standby sealed only after it had read the votes, and that read waits until the place is down. Writes showed after 6.2 s. The votes are now read beside the seals.
- **Checking the first two acceptances together** failed a swap if one came from an emptied place, although the third place accepted it too. The standby then took its own term for a wasted seal, and stayed out for 15 s. Each place now checks its own acceptance.
- **A healthy idle reader in Sydney was stale for 2% of its answers.** London often answers it before US-East does, and had no lease. Waiting for the witness instead delayed the next probe, and left 1.3%. Checking London only after a hit was too late as well. A third place that is about as near now has a lease too.
- **Beside a silent place, 30% of an idle reader's answers were stale,** since a probe and then its check take 630 ms. Sending another probe with the check gained nothing: the next regular one left at the same time. One halfway between two left 1.3% in London. Two are now sent in between, which has not helped.
- **A witness that answers in 950 ms never gives a lease.** Sydney fell 40 tides behind, and a strong read took 6.7 s. A reader now goes around such a place.
- **A store that queues got more checks, the slower it was.** Once a check fails or outlasts a lease, the next ones are 400 ms apart.
- **The simulator stopped replaying exactly.** Many requests waited on one `watch` channel, which wakes them in a random order. They now wait on a `Notify`.
- **`verify` beside a slow place took up to 28 s,** with a check after each of its reads. A read that finds an entry or a file now needs none.
  That left 24 s, so it waits for the other checks only at its end, and begins again if one has failed.
- **A compactor without its own place kept its epoch for 28 s,** with snapshots every second. It counts failures in manifests, and each took 2.5 s. A late one now counts half as much again.
- **Replacing a live gatherer beside an unsound place** stopped the tides for the fence, and a replica refused writes (`quorum-losses`, seed 12). That takeover now waits until the place is replaced.
- **A rival's patience of 1.5 s** was shorter than a winner's fence. It grows by the fence's wait while a place is silent.

## Timers

Gone: `CHECK_TTL`, `TRUSTED_FOR`, and the owner's use of `REFILL_DELAY`. New: the lease, from which the renewals and the fence's wait follow, and 20 ms between two checks of a place,
so that a drain of hundreds of logs shares them, or 400 ms if the place is slow.

The sealer's wait has eleven steps of 100 ms, and does not consult the wall clock. A jump of the timer then ends only one step, and a wall clock that is set back cannot stall a takeover.
The store's `Date` is not compared for each answer. The client already notices time that both of its clocks have missed, and any such answer ends the lease.

## The models

[`leases.py`](../testing/models/quorum/leases.py) searches one slot with timers that differ by a factor of two, and with stopped clocks. [`ballots.py`](../testing/models/quorum/ballots.py) searches two standbys.
The rules pass, and each of 15 weakenings fails. So do the limits: a rollback without trace or a short freeze, unless all three places are heard, and two emptied places.
Adopted copies need no lease, since only the manifest proves an adopted tide. `tides.py` has them, with a place that forgets.
