# Why a quorum still needs `--experimental`

The flag was to go once the simulator and [the outside check](../testing/promises/README.md) pass. Neither does. No run has lost a saved write under a fault that a quorum should survive.

## What fails

| What | Cause |
|---|---|
| **If nobody gathers for 10 s, an export can show a write whose outcome was unknown, and which the database then leaves out** ([since fixed](bugs/export_guesses_at_an_undecided_end.md)). | It reads a segment that only a cut-off place has, as it must if the other holder has forgotten it. It waits for a tide to decide, but cannot do so for ever. |
| A write that is resent to another replica takes 4.2 to 6.2 s while each process misses its own bucket. With no fault it takes 3.0 to 4.5 s, and the limit is 5 s. | It waits 3 s for its key's home, and then for two exchanges with a gatherer that is far from both its places. |
| A strong read at a far replica with little memory can time out across a move. | Such reads took 3 to 4.4 s before the takeover, which added about a second. |
| The others notice the return of US-East, by 1.5 s. | It is [a takeover](quorum-speed.md#the-return-of-the-first-region). |
| The loss of US-East misses both deadlines [at the full peak](full-size.md), and [with 1,000 replicas](thousand-replicas.md#losing-a-region). | Not fully traced. |
| `quorum` 2050000248 showed a write late. | Both compactors died, one of them within a swap. The replicas then needed two takeovers. |
| `quorum` 2050000205 let a strong read time out. | A gatherer that goes back to its own place stops before it has its promise, and needed 3.4 s for the new term. After a move it promises first, and it could here too. |
| `moves` 2050000005 kept metadata in a file for too long. | Not traced. |

Those three seeds are of `7dbfb9a1`. Later changes of timing give them other runs.

A replica that returned had once taken [18 s](checking-moves.md) to take writes while the buckets lost objects. That did not come again: 24 simulated returns took 1.2 to 4.8 s, and four runs on real processes held. Its cause is unknown.

## What was changed

**Drains chased the end of a far log.** A drain ends at a slot that every place lacks. Sydney's own place gets each segment long before the gatherer's does, so the slot at a busy log's head was nearly always filled there,
and the drain had to wait for the log's floor. It now also probes the next five slots, and ends once the reader reaches the first from which on all are absent.
That takes 15 HEADs for each busy log and strong drain, so a fleet of over 32 logs does without.

| The slowest strong read, with one every 150 ms at each of three replicas (six seeds) | Without | With |
|---|---|---|
| No fault, `standard` | 2.05 to 2.35 s | 1.71 to 1.99 s |
| Each process misses its own bucket, `cloud` | 3.19 to 3.43 s | 2.41 to 2.95 s |

Both columns have drains whose floors count from their start. Before that change, the second row was 3.2 to 4.6 s. The first version ended at any absent slot, which could have been a hole that a later segment shows.

**A term's first tides are small.** After the loss of US-East, 3 s passed between the takeover and the first useful tide. By estimate, that tide had a backlog of 2 MB, and needed eight round trips of slow start to reach Sydney.
Until one is stored, a tide now stops at 160 KiB. [One pair of runs](full-size.md) was better in every figure, but by much less than 3 s, so the guess is right at most in part.

**The ages** have [an entry of their own](quorum-ages.md), and so have [the commands](quorum-tools.md#their-speed).

**`places quorum` could refuse to go on** if the swap of an interrupted run landed while the next run tested the places. It now finishes that move.

**`dev` kept its own note of whether it had a quorum,** which `places quorum` and `places set` did not change. It now reads the manifests.

## Two attempts for resent writes

`a_resent_write_is_in_time…` failed with all of 12 seeds. A trace showed two needless waits:

- The home reports that it has closed a key only when a tide asks it again, which is up to a second later.
- A reader that shares one place with the gatherer has no proof of the answer until a later tide acknowledges it, and an idle gatherer cuts that up to a second later.

With a home that pushes whenever it closes keys, 60 of 60 seeds failed. With an extra tide after each one that has news, 60 did too, and with both, 55. So both were taken out.
The 3 s and two exchanges of about 1.2 s each are over the limit by themselves. Only a home that closes keys early would meet it. That was not built, since one resent write would then send the home's other late writes down the slow path, just when it is overloaded.
