# The simulator

## The problem

The promises are about interleavings: a sealer who resumes just after a sweep, a swap of the manifest
that collides with its own hedged request. Real processes meet those once in hours, and cannot be made to meet
them again. A model meets them at once, but says nothing about the code. `testing/sim` runs the real
`Replica::start` and `Compactor::start` on virtual time, where a whole random run, from boot to a clean
bucket, costs 85 ms and a seed brings back every step.

```sh
cargo run --profile sim -p tidemark-sim -- --seeds 0..10000    # random runs, on every core
cargo run --profile sim -p tidemark-sim -- --seeds 735 --trace  # one of them, line by line
cargo test -p tidemark-sim                                      # the scenarios, and 150 random runs
```

A seed means the same run only at the same commit, since one more request anywhere shifts all that
follows. The seeds below are a record, and not regression tests.

## Decisions

**A scheduler of our own, on tokio's clock.** Tokio's current-thread runtime looks deterministic,
and is not: a `watch` channel puts each listener on one of eight queues, picked by a really random
number. It also always runs tasks in the order in which they woke, and cannot pause some of them.
So tokio only keeps time. A scheduler of 130 lines keeps the ready tasks sorted and picks one by the
random number generator, and a process is the set of tasks that it may refuse to run. A client's call is a task *of the
replica's process*, so it pauses and dies with the rest, as a request in a socket does.

**The truth is the first bytes ever stored in each slot.** An oracle that knows only what clients
were told has to search over every write whose outcome is unknown, and those are one in ten here.
Reading the logs as they are stored leaves nothing to search: a write counts once there is no gap or
seal before it. The price is that `seen` and the timestamp come from the code under test, so both
are held against what the client knew: the write has seen all that its session had, no tide from
after it arrived, and is stamped above all that it has seen. From there the oracle keeps each
operation with the whole set of writes in its past, and knows nothing of layers, causal contexts or dropped metadata.

**Faults are targeted.** A delay drawn at random almost never lands a PUT just after its slot is swept.
So half of all delayed writes wait until their key next changes. Half the seeds also put false seals
into freshly swept slots, and pauses wait for a seal, a swap or a delete. A random run has 24 objects land
in swept slots, on average.

**Each seed draws a few kinds of fault**, not all. With all at once hardly a write gets saved.

**Liveness is checked as hard as safety.** Ten seconds after the random run every replica must take
writes and show all that is in the bucket, in a quarter of the seeds with no compactor alive. In a
quarter the load goes on, and a new write must show everywhere in 3 s. Then the snapshot must come
down to the live rows as plain values, and every other object must go, but for seals.

## What it found

No wrong answer, lost write or revived row: the protocol had been modelled before it was written.
Nearly everything was in what had not been, the timing of probes, and needs a fault *and then* load.

| Seed | Broken | What happened | Fix |
|---|---|---|---|
| 1 | No crash | A `Task` whose future had vanished with its process panicked if it was polled a second time. | Its receiver is fused. |
| 441 | A false alarm | A replica short of memory reads old tides by range. One was swept, a paused process sealed its slot, and the 22 bytes were reported to the client as a truncated tide. | A tide that has given way to a seal is *gone*, and the read moves to the next snapshot. |
| 735 | Convergence | Nobody was admitted for 4 s, which is how long a LIST whose answer is lost took to time out: listings are not hedged. Then a dead compactor's request for a handover cost 5 s more. | That listing is given up after 1 s. |
| 192 | A strong read timed out | The gatherer was 3.5 s behind one log and took a slot per round trip. Reading the schedule showed that a delay learnt in a slow spell is unlearnt at 3 ms an entry at best, since every probe finds what it asks for. | After a run of finds, a *lookout* asks for a slot that should be free. If it is filled, the delay is learnt again. That was real, but the next two were the likelier cause here. |
| 4774 | A strong read timed out | A steady log had stopped during a takeover. The new gatherer took "found 6 s late, and the next slot is free" for an offset of 6 s, and ignored the early finds that followed. | A find that is more than a gap early is always believed. |
| 4578 | Flow within 3 s | Slots that had been asked for long ago, with a wide window, still counted as just missed. So a reader that was behind narrowed its window to one, and fell further behind. | Only a recent miss counts. |
| 2273 | Never ready | A replica trusts its sense of time only after one 404 has been checked against the manifest. Starting under steady load, its probes fell into step before that, and never missed again. It followed every tide, and refused every call. | Until then it asks for the end of the log after each tide. |
| 3569 | Never ready | Asking for the end of a log reached one gap ahead, and nothing woke the reader to ask. Drains for strong reads go the same way. | It reaches past the margin too, and further the longer it takes. |
| 37 | Never ready | With `keep` at 0, Sydney resynced from the snapshot, found the tides after it swept by the time it asked, and resynced again, once a second for ever. | Absorbed tides stay for 2 s at least. |
| 128 | A needed object deleted | An owner cleaning up its retired log took a truncated segment for a seal, by its size. | Until the snapshot covers the log, it reads what it deletes. |
| 16692 | A digest never ended | The walk took longer than `keep`, and began again each time a merge replaced a file, although no row was changing. | If no row has changed, it goes on from its last key in the new snapshot. |
| 94539 | Convergence | A replica that had just taken over lost the answer to one GET of a join request. Its budget for hedges was spent and a quiet process earns hardly any, so it waited out the 4 s, and then obeyed a dead compactor's request for a handover. | One hedge every half second is free. |
| 95043 | A strong read timed out | A cold batch of 200 blocks from Sydney took over a second, a merge swept one of its files about as often, and each time all its rows were thrown away. | Only the rows that needed that file are fetched again. |
| 33026 | Never ready | A 404 counts only if a manifest read afterwards has not reached its slot. With a snapshot every 300 ms, nearly every manifest that Sydney read had. It followed every tide, and refused every write. | After one such try it checks a slot some way ahead, and is up to date when it gets there. |

Seen and left: a dead compactor's request for a handover still unseats a replica once, which costs
about 5 s of the 10. And while no compactor is alive nobody sweeps join requests, so one whose owner failed to delete
it is admitted again after each retirement. That leaves a seal for each `retire-after`, until a
compactor returns. And after a cut of half a second has swallowed a wide window of probes, they compete
for a few hedges, so the one that matters can wait out its 4 s (also seed 33026).

## The long runs

Seeds 0 to 99,999 take about 12 minutes on 8 to 12 cores.

| Commit | Failed | |
|---|---|---|
| `54c9850` | 2 | Both the simulator's own fault: see 6892 below. |
| `04a4ed6` | 2 | 94539 and 95043 above. |
| `a7eaabd` | 0 | |
| `890f9f1` | 1 | 33026 above, once the gaps had changed. |
| `cc1eb6c` | **0** | Seeds 0 to 199,999. |

The last had 13.5 million saved writes, 6.6 million refused, and 1.6 million that counted without
their client hearing so. It checked 37 million answers, 2.3 million of them strong, across 542,000
terms, 406,000 epochs, 427,000 retired logs and 4.5 million objects that landed in swept slots.

## Where the simulator itself was wrong

- **Seed 32.** Convergence was judged by a digest with 5 s to answer. A digest walks the files one by
  one, and 200-byte files make dozens of them. Now a batch read of every row has the 5 s, at the
  same instant as before, and the digest follows with two minutes.
- **Seed 1344.** Cleaning up had a flat minute, and merges of forty such files at a block per round trip
  were still making progress after it. It now has 2 s more for each file.
- **Seeds 6892 and 40657.** A pause that was waiting for a request went off in the very instant of
  healing, and nothing resumed the process. Healing now calls it off.

A second reader found the first two more generous than they needed to be, and
[tightened them](changed-tests.md#the-simulator).

## What it does not cover

This describes the first kind of random run. [Four more kinds](simulating-losses.md) have since added lost
objects, rollbacks, `verify`, `repair`, large writes and time for computing.

Threads: a step runs from one `await` to the next, so a race inside one is out of reach. The HTTP
layer, the S3 client and real disks. `import`, `export`, `verify` and `repair`; in a random run, damage to
the bucket is undone at the end. Size: there are at most four replicas and a few hundred rows, and
computing takes no time, so nothing is ever overloaded. A listing is one instant, not many pages.
A refused `if_exists` has no stamp, so it is only held against what its session knew.
