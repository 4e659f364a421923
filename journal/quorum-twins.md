# One lost object and one silent place

## The problem

A segment was one object in each of two places, and the third place was left out of a decision once it was half a second late. So one lost object and one slow bucket
[lost a saved write](bugs/slow_holder_loses_saved_write.md). Seals, tides and votes had the same weakness.

## The choices

Options without figures were rejected by reasoning, and were not built.

| Question | Chosen | Rejected |
|---|---|---|
| How does a place outlast one lost object? | A twin in the same place, which owner and sealer compete for too. Both PUTs are sent at once. | Waiting for all three places: a destroyed one would stop the database. A twin that only the owner stores: a lost seal would let the owner through. A twin that is stored first: a second crossing for each save. |
| Where do twins lie? | Among the copies, which every role may already write. | Beside their slots, where each reader of a listing would meet them. A new folder, which needs new policies. |
| What shows an emptied or old place? | A counter that only the sweeper raises, recorded in the other places. | Its manifest: any swap gives it a new one, and a place that was only down is behind too. Then one outage after another would stop the database. |
| How long is a slow place waited for? | 2.5 s, once for each outage. Promises do not wait, but use the vote that was read before them. | 10 s: no takeover could meet the 6 s after a region is lost. A promise that waits is outbid by its rivals. |
| What stops a paused swap at an emptied place? | A vote accepts only the ballot that it has promised. | Reading the counters after each acceptance, which is a round trip. |
| What stops a paused owner whose seals are all lost? | It pulls before it confirms a slow segment. | Waiting for a tide that has the segment: no slow write would be saved while nobody gathers. |

## Wrong guesses

The code was written before `testing/models/quorum/twins.py`, and the model then found two mistakes in catching up. A sealer that had come to the emptied place kept the entry out of the twin.
An owner that had come kept the seal out of the slot. The place now ends with both.

Catching up first moved a small object from the twin into the slot as a seal, although it could be a truncated entry. Fresh seeds of the simulator showed that (`quorum` 7022).

The periodic look at a quiet log first waited for a slow place too. That delayed the first write after a cut link beyond 3 s. It decides nothing, so it no longer waits.

## Cost

- Twice the PUTs and uploaded bytes for segments, tides and votes. The twins are swept from a listing of the copies. With 60 replicas that makes a write [68% dearer](cost-of-fixes.md#twins-the-check-of-places-and-the-other-fixes-up-to-34cb3399).
- Six GETs and six PUTs every 2 s for the counters.
- While a place hangs, the first decision waits until 2.5 s after its last answer. Each process then reads the counters about once a second.
- While a place is slow, strong reads and takeovers wait for it.

## What is left

- A rollback that nothing shows, while the other holder is down. Two places then hold exactly what they would if nothing had been written.
- A place that takes a seal, is emptied and takes that slot's tide within the 3 s for which [readers trust it](bugs/paused_gatherer_passes_its_seals_twin.md). The model's switch `check_outlives_loss` shows it.
- A check of the counters is trusted for a second. With a check after each answer, swaps and takeovers beside a dead place missed their deadlines in the simulator.
- Objects of 9cd28e54 have no twins. They are as safe as they were, until the next snapshot covers them.
