# Simulating lost objects, replaced buckets, wrong clocks and slow machines

## The problem

Version one passed 200,000 random runs and still had five ways to lose saved writes, and several to stop
the whole fleet. All were outside what [the simulator](simulator.md) drew: its store never lost
anything, had no bandwidth limit, and computing took no time. There are now five kinds of random run. The
first is the old one, and the others add to its faults.

| `--kind` | Adds | Demands |
|---|---|---|
| `faults` | | Also: no process stops itself, and no alarm is raised without damage. |
| `slow` | Lognormal service times, a throttled partition, 2 to 20 MB/s, slow CPUs, writes of up to 3 MB | Every write becomes visible while the machines stay slow. |
| `loss` | Any one object is lost, or a tide with its copy | The costs in `oracle/losses.rs`, and that the real `verify` names the object. |
| `restore` | A rollback or a new `init`, with processes stopped, paused and running | The costs in `oracle/history.rs`. Disks and session tokens are kept. |
| `clocks` | Any machines' clocks are wrong, or the store's, or both ([why](clock.md#the-simulator)) | Afterwards a write wins over one from 1.5 s earlier that it has not seen. |

## Decisions

**CPU time is estimated, not measured.** Measured time would make a seed unrepeatable. Counting
allocations would follow the real work more closely, but caches and tracing change the count. So each
of a process's two threads pays for its steps, and for the bytes that it sends and receives. This finds
timeouts that never grow. It cannot find a quadratic join.

**A loss has a stated cost, and the oracle stays on.** The writes that a loss may cost are marked as
forfeited, and all other answers are judged as before. Each forfeited write that was reported saved
must be in a report of `repair`, or else its owner must have died or raised an alarm.

**A rollback under live processes is checked from outside.** Two histories then write to one set of
keys, and an oracle for that would be as hard as the system. Instead, after `repair`, either `verify`
still finds damage or every replica has every row that a new process saved. In 1,500 `restore` runs
`verify` still found damage 61 times, which is why the runbook says to stop every process first.

**The first check of write order was wrong.** It demanded that stamps 100 ms apart be in order during
the random run, which the database's clock does not give just after an outage. Demanding seconds would have
proved nothing, since by then a write has seen the earlier one. The random run now hides the tides from the
second writer for 1.5 s.

## What it found

| Kind | What happened | Fix |
|---|---|---|
| `faults` | Each term that stored nothing doubled the standbys' wait. After a few crashes, recovery took over 10 s. | Four empty terms count as one. |
| `faults` | A dead gatherer had stored copies but not their slots. Readers filled one slot at a time, and each restarted the standbys' wait. With the row above: 5 random runs in 4,000. | Only the standby that takes over stores them, all at once. |
| `slow` | A seal led back to an earlier term. The likely cause: anything not exactly a seal's size was taken for a tide. | Small objects are read and decoded. |
| `slow` | While no tide came, every reader fetched a replaced term's large copy again and again. On slow CPUs nobody ever took over. | Only its header is read. |
| `slow` | At 1.5 MB/s a tide, its copy and their hedges shared the line, and all timed out, in every term. | No hedge above 1 MiB, and upload timeouts grow. |
| `loss` | One damaged answer hid the only copy that showed a lost seal, and a standby sealed the slot. | A copy is read until it is intact, or the same twice. |
| `loss` | A 409 with nothing stored, while putting a tide back, stopped a healthy replica as diverged. | It is retried, as for any slot. |
| `loss` | A paused replica's last segment, or its log's seal, was lost. It resumed, and never noticed that saved writes were gone. | It checks that its retired log has a seal after its last saved segment. |
| `loss` | A replica short of memory needed a lost tide again that every tide reader had passed. | The read puts it back. |
| `clocks` | Replicas disagreed about a database clock that had jumped ahead. | See [wrong clocks](clock.md). |

Twelve bugs were planted in the new rules (`planted/loss.bugs`), and scenarios catch each. One escaped at
first: the replicas put the lost last tide back before the new compactor could seal it. They are now
paused meanwhile.

## The first runs

At `cd4f26f`. None gave a wrong answer, a fork or a silent loss.

| Kind | Seeds | Failed |
|---|--:|---|
| `faults` | 4,000 | 0 |
| `restore` | 1,500 | 0 |
| `clocks` | 2,500 | 3 (1272, 2086, 2219): a write lost to one from 1.5 s earlier. The cause is not known. |
| `loss` | over 3,000 | 6. One is the last `loss` row above. In five (515, 1579, 1867, 2036, 3154) a read of every row, or a digest, ran out of time; the four that were traced were in Sydney with 2 to 20 KB of memory. |
| `slow` | 3,000 | 4. In three a digest ran out of time (1623, 1971, 2706). In 1995 a takeover came 13 s after the last fault, probably because the dead gatherer had asked for time for a large tide. |

## The second round

Seeds shift with every change, so each family was first found again, in 1,500 seeds of each kind and
1,500 more of `slow`. Fifteen failed. The rows marked * come from a later run, with the first fixes.

| What happened | Cause | Fix |
|---|---|---|
| A write lost to an earlier one. | The database's clock was behind. | See [wrong clocks](clock.md). |
| A digest timed out in Sydney. | Not memory, as first thought. A row in a dozen files was read one file after another, at up to three round trips each, and twice. | Up to 6 MiB is fetched once, concurrently. Beyond that, the files' directories are. |
| A read of every row timed out. | One swept file made a batch of split rows start again, and the next try met the next swept file. | Finished rows are kept, and unchanged ones are read from the newer snapshot. |
| A replica stayed on a swept snapshot. | By reading: after throttling, its download queued behind paced fetches of indexes, and it did not look at the manifest meanwhile. | That wait is limited to 3 s. |
| A reader took one tide for each round trip or gap, although a dozen were waiting. | A miss from seconds before counted as proof that it had kept up. | Only a miss since the previous entry counts. |
| A takeover waited twice. | A tide behind a free slot was taken as evidence of a live gatherer when the slot was filled. | Only a tide that acknowledges that slot is. |
| * With only Sydney left, recovery took just over 10 s. | Round trips before the seal, and a stagger meant for hundreds of replicas. | A far replica prepares earlier, and the stagger follows the size of the fleet. |
| * A disk was over its limit. | A replica that was shutting down folded tides beside its successor. | It starts no fold or download. Nothing locks the folder yet. |
| * After a restore, a replica showed tides that the bucket did not have. | The backup had the last tide of its local snapshot, and lacked an earlier one that was still in flight. | Every tide that the last one does not acknowledge is checked too. |
| * A healthy replica halted. | A tide was lost again while it was being put back. | With a copy at hand, only a seal in the slot is a divergence. |
| After a rollback under live processes, a saved write was lost and `verify` found nothing. | A woken gatherer went on in a term that the new history had sealed. | Narrowed by the rule below. The runbook still forbids such a rollback. |

The late takeover of `slow` 1995 did not come back. Its probable cause is narrowed: the request for
more time is withdrawn 1 s after a large tide is stored, where it stayed for 3 s plus its own length.

**A chain that has passed a seal stops.** Whoever examines a free slot already lists the copies of
later tides. If one of them says that a term of the examiner's chain ended earlier, the examiner puts
that seal back and halts (`log/seal.rs`). Having a gatherer step down after any pause was
considered too. It would not stop the PUTs in flight, and a slow CPU would look like a pause.

Five failures in 15,000 further seeds at `a3e83f6` remain. None is a wrong answer.

| Seed | What happens |
|---|---|
| `slow` 5001 | No gatherer on a slow CPU lasts long enough to take in four 2 MB segments. Small segments of other logs count as progress, so the standbys' wait never grows. |
| `loss` 3565, 4767 | With no compactor, a restarted Sydney replica has hundreds of tides to replay, and takes no writes after 10 s. [Traced and fixed since](replay.md). |
| `loss` 4751 | `verify` does not name a lost segment, while the log's owner is deleting its seal. Not traced further. |
| `restore` 3570 | A strong read of 16 rows in Sydney times out while writes and sweeping go on. |

At `ec06a8c`, 2,000 seeds of each of the five kinds gave two failures, `clocks` 95 and 1588. In both, a
write lost to one from 1.5 s earlier by a replica whose clock is ten years ahead. The likely cause, not
confirmed: two such machines had moved the database's clock ahead, it then lost time, and that replica
did not follow it back because its own wall clock agreed with its estimate.

## What it cannot draw, and what no rule prevents

- **A slot of the tides is lost while a rival still wants it.** A paused gatherer or standby is stopped
  only by what the slot holds, so its late PUT starts a second chain, which lasts until its tide readers
  examine a free slot. The oracle cannot follow two chains, so the simulator undoes such a loss.
  That leaves only processes that started later to test the rules for sealing.
- **A tide is lost before any copy shows it,** or a second object is lost before the first is overcome.
- **A tide and its copy are lost, and `repair` would have to give up tides.** The run puts the object
  back instead, because the oracle cannot follow a chain that is cut short.
- A strong read misses the writes behind a lost segment until its owner or the gatherer has noticed.
- A listing is still one instant, connections cost nothing, and no row is too large to be read whole.
