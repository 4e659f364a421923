# Storing what `repair` used to guess

## The problem

A tide follows from its segments and from a few decisions of the gatherer: how far it read each log, which logs it admitted and retired, which proposals it dropped, and what the clocks showed.
When tides were lost with their copies, `repair` searched for those decisions in the next intact tide. It merged several lost tides into one, in a new term, and deduced the verdicts.

Nearly twenty bugs came from that, and each fix made tides repeat one more fact, up to a limit: 1,024 dropped proposals, and 256 segments with deletes. The peak makes 3,000 segments a second.
Three scripts still lost saved writes: with many deletes, with a replica that was stopped among the lost tides, and with a new gatherer that read slowly.

## The rule

The gatherer stores its decisions, which we call the tide's *cut* (K9). A lost tide is made again from its cut and its segments, by the code that made it, or not at all (X9).
The result has the same bytes, so no process has to stop, sessions and versions stay valid, and the test is a comparison of bytes.

## What a cut holds

| Option | Bytes for each tide, with 300 logs and 20 tides a second | Result |
|---|---|---|
| The whole header | About 5,000, estimated | A tide repeats a dozen cuts, so this is far too much. |
| The differences between two headers | About 250, estimated | Each new field needs code. |
| Only what the rows need, with a deduced header | Perhaps 60 | The header stays a guess. One such guess once ended a strong read early. |
| **The envelope as it is, without what the segments determine** | **100, measured** | Chosen. A new field of the header or the announcements is in the cut with no further code. |

The floors, clocks and open keys of the owners follow from the segments by `Owner::include`, which the gatherer uses too. The cut lists each owner for which that gives another result.
That covers a new log, and a clock that was read at another uptime, with no rule for either. A checksum of the segments notices one that `repair` has emptied or rewritten since.

`a_cut_takes_few_bytes_with_300_logs_and_20_tides_a_second` prints the sizes: 209 bytes for one cut, 1,280 for 12, and 2,428 for 24. So a tide at the peak has about 1.3 kB of cuts on average.
The verdicts that they replace took up to 2 kB for deletes and adds, and 5 kB more for conflicts. A dropped proposal adds about 5 bytes to its cut.

## Where they are kept

| Option | Why not |
|---|---|
| Only in later tides, until the snapshot has them | With 200 tides between two snapshots, a tide would have 10 kB on average. Nothing would help the last tides. |
| An object beside each tide | It takes 40 more PUTs a second with its twin. |
| Answering a keyed write only once its cut is stored | It adds a wait to every such write. |
| **A batch once a second, and in the tides until then** | Chosen. |

An idle database must not pay for this, and must not let the list grow for ever. So cuts without writes are stored only when there are 16, and a snapshot every 10 s passes them first.
A batch has only acknowledged tides. So it also shows that they counted, which nothing else does for a dead gatherer's last tides.

## A new gatherer

It must not seal a slot whose cut is stored. A key that it could compute would need either a mutable object or batches whose ends are fixed in advance, and the rate of tides varies twentyfold.
So it sends one LIST, beside its other probes, and only if it has not followed the tides itself. Takeovers must work while LIST fails. So a batch has at most 32 cuts, and after a second without a listing the standby sends a HEAD for each of the 64 keys that the next batch can have.
It seals nothing until those are answered. An object that names the newest batch would cost a further PUT a second, and to wait for LIST would stop every start while that fails.
At a single home it then makes the tides again. In a quorum the loss takes six objects in three buckets, and it raises an alarm and waits for `repair`.

Without a cut it judges the old proposals again (K10). The first version read at most 32 tides of one term for 0.4 s, never in a quorum, and stopped all tides meanwhile.
Now only the proposal's own log waits, for as long as the reads take. Reads that keep failing count as trouble, so the gatherer offers its place.
The log also waits for the term's first drain. Otherwise a proposal could be accepted before the write that had beaten it in the lost tide, although its client was refused.

## What is left

**A dead gatherer's last tides are lost with their copies, and their cuts are lost or were not stored yet.** If two proposals competed in them, or a proposal and a plain write, the bucket is the same for either verdict.
Only a further object that is stored before the answer could tell, and that is a wait on every healthy keyed write.
[Second reading](checks-of-format-5-store.md#the-arguments-that-a-case-has-no-fix): right.

**`repair` ends the history if a cut is gone.** It used to keep the later tides by guessing. That now takes the loss of a tide, its copy, a batch and its twin. If intact tides would be given up, it wants `--end-history`.

**`repair` then gives up the proposals of those tides,** even those that had no rival (`losses/repair_gives_up_keyed_writes_of_lost_tides.py`). Two fixes were designed, and neither is built or modelled:

- The next gatherer could judge a proposal again if only receipts guard it. But the copy of a receipt could then outlive the conditional write that it stands for, and a resend would be called saved. An attempt that was dropped could also beat the recorded refusal of its key.
- `repair` could raise `checked` for a proposal whose key no other write has. But a gatherer may have accepted a resend between two steps of a repair, and the write would count twice.

The first looks sound if it takes only proposals with operations, and only keys that one write has. A conditional write stays lost in either, since its tests are not stored.

The history still refuses versions among the tides that format 4 has merged or deduced, for as long as it keeps those.

## Cost

| | |
|---|---|
| Requests | Two PUTs a second under load, or three in a quorum, and their deletes. None while idle. One LIST in the takeover of a process that has just started. |
| Time | Nothing waits for a batch. After a takeover, a log with a proposal on its way waits for the first drain, about two round trips and a tide. |
| Timers | The batch's interval is new. The 0.4 s of K10 is gone, and so is the replica's push one second after an accepted proposal, with its PUT. |
| Gone | The search for cuts, merged and deduced tides, the verdicts in tides and in segments, and their handling in the replica and the compactor. |
