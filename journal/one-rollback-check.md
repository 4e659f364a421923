# One process looks for rollbacks

## The problem

A rollback under a running gatherer leaves only a hole in its tides. Every reader looked again at a sample of them, which had three faults.

- In a fleet of over eight, a short rollback fell between the samples of some replicas, and those went on.
- A write waited for any check that was running when its PUT ended, also one that had begun after the PUT. That made Sydney's saves a round trip slower.
- A compactor looked for its new files after its swap. If it died between the two, the snapshot lacked files.

## The rule

The gatherer's reader probes each tide that has gathered segments, once a later tide acknowledges it. That later tide is probed in the next round.
It was cut after the first was stored, so a backup that lacks the first lacks it too, and no rollback falls between two rounds.

The gatherer then has to stop the others.

| Option | Requests of 300 replicas at a healthy takeover | |
|---|--:|---|
| Each checks its whole chain when tides stall | 300 LISTs, or up to 60,000 HEADs without LIST | Slowness would cause work, at the worst moment |
| Each checks its last 64 tides | 19,000 HEADs | The same, and not exact if the gatherer's reads are slow |
| **The gatherer leaves a signal, which each asks for** | 300 GETs, and up to 200 HEADs by the new gatherer | Chosen |

These are counts at 20 tides a second and a snapshot every 10 s. Only the last was built. If the gatherer dies before its check or its signal, the next one checks every tide after the snapshot.
The signal names a missing tide, which each reader confirms, so a stale one stops nobody.
At first it only made each reader check its whole chain. That took over 10 s for 30 replicas, which all tried to put the same tides back, and for a throttled one. It also waited behind a reader's own slow examination, and now has a task of its own.

A fleet of up to eight logs still checks beside each PUT, and only that check holds the answer. If the tide's slot does not answer, its copy is probed, which lies under another prefix.
The schedule, the signal and the hold are the same in a quorum. Only `kept.rs` knows the layout, and the hold applies wherever one place decides.

## The swap

The compactor now swaps the manifest for the same one in other bytes, then checks its tides and files, and then publishes on that revision. A backup from before the first swap fails the second.
That replaces the check after the swap and its undo. It costs one more PUT for each snapshot with new files, and a second on a store that allows one write a second to a key.

## Results

`visible` on virtual time, with one bucket on `cloud`, one run each. Times are in ms.

| | Saved p99: US-East, London, Sydney | Visible p50 / p99 | GETs a second |
|---|---|---|--:|
| `--replicas 60 --writers 60 --rate 3000 --seconds 15`, before | 323, 460, 635 | 556 / 698 | 2,709 |
| After | 321, 392, **453** | 548 / 651 | 2,568 |
| `--replicas 6 --writers 6 --rate 600 --seconds 30`, before | 320, 397, 457 | 530 / 641 | 478 |
| After | 324, 392, 454 | 531 / 636 | 482 |

`samples.rs` and its three durations are gone, and so are the undo and its retries. Two are new: the 100 ms before the probe of a copy, and the 1.5 s between two looks for the signal.

## What is left

**One replica of 30 went on,** and even took over. [The gatherer had stopped without its signal](bugs/gatherer_stops_without_its_signal.md).

**Writes that are reported as saved just after a rollback.** A PUT succeeds in a bucket that was rolled back, so only a read can tell. To be sure, each write would have to wait for a read that began after it, however slow.
In a large fleet that doubles the requests for each segment, and in any fleet it stops writes whenever reads fail. So it is a limit: the replica stops and names the rows, `verify` complains, and `repair` restores them (`fixed/repair_restores_writes_saved_after_a_rollback.py`).
[Second reading](checks-of-format-5-store.md#the-arguments-that-a-case-has-no-fix): right, except that `repair` only names the writes that a tide had saved.

**An old manifest that is put back with all that would show it, while LIST fails.** The argument was that every GET then finds what it would in an older, healthy database.
That is too strong. The newer manifest's copy and the newer tides are still there, but at numbers that nothing names, and a log's mark can show a later write too.
A search by GET has no bound, since any number of generations may have passed, and the mark can be put back like the rest. So for any finite set of probes there is such a fault that answers them as a healthy database does.
The only remedy is to start nothing while LIST fails, which [the database must survive](outage-of-list.md). The process stops once LIST works, and `repair` returns to the first history.
Second reading: right.
