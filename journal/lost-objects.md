# Lost objects, rolled-back buckets and reused prefixes

## The problem

Version one trusted the bucket completely. A free slot meant "the log ends here", and a manifest was
believed if it had the right database id. Reading the code gave five ways to lose saved writes, and
each was then reproduced on running processes:

| What happened to the bucket | Version one | Now |
|---|---|---|
| One segment vanished before it was gathered | 573 saved writes lost, no alarm | 0 of 711 lost, one alarm |
| One tide vanished, and a replica started | Two gatherers ran two histories | One history, one alarm |
| An old copy was put back, and a replica kept its disk | The database forked | The local snapshot is discarded; 0 of 381 lost |
| The prefix was emptied and initialised; an old compactor lived | It deleted the new snapshot | It exits with an error |
| The same, with an old replica | It took a new log's slot | It exits with an error |

The simulator had drawn none of these, because its store never lost anything.

## Which database: the id is in every key

A check of the manifest before each delete would not be enough, because a process can pause between
the check and the delete. With the id in the key, a process of the old database cannot name an object
of the new one. The id comes after the top folder (`logs/<db>/…`), so that access policies and
lifecycle rules written for `logs/` keep working.

## Which history: the term and the number

A hash chain was the first idea. It can only show that two *neighbouring* tides belong together, and
the questions are about distant ones: is this local snapshot, this session token or this manifest in my
chain? A term has one writer and starts from one tide, so (term, number) already identifies a tide
and its whole past. Each header lists where the last 16 terms ended, or all since the tidemark, which answers the question for
any tide in that range in 11 bytes a term. Segments and session tokens name a tide in the same way.

A process that finds itself in another chain stops. It could resync instead, but its own log and its
clients' sessions would still belong to the lost history, and a restart already deals with all three.

## A hole or the end

A log has several PUTs in flight, so "slot 7 is free and slot 8 is filled" is also what an owner that
died leaves behind, and then sealing slot 7 is right. Three ways to tell the two apart were considered:

- *Skip the free slot, and take the later segments.* Rejected. A later write may have passed its
  `if_exists` because of a write in the skipped slot, so this gives wrong answers with no object lost.
- *Call it a hole if a slot more than the pipeline's depth ahead is filled.* It needs no new field, but
  it misses up to 32 saved segments.
- **Each entry says up to which slot its owner had been acknowledged.** It costs a few bytes, and
  misses only what was sent within one round trip of the owner's death. That remaining gap is a real
  limit: the last segments of a dead replica, if lost, leave no evidence anywhere.

A live owner writes its lost segment again. A hole in a dead owner's log stops that log until `repair`.

## Tides are stored twice

Acknowledgements do not protect the *last* tide of a dead gatherer. If that is lost, replicas that
applied it seal the slot after it, a process that has just started seals the slot itself, and the
database forks. Two designs were worked through on paper:

- *One record for each term that says where it ended*, created if absent. It prevents the fork, but if
  the newcomer wins, every replica that saw the lost tide is in a dead chain with saved writes stamped
  there. One lost object would then cost a restart of the fleet and a `repair`.
- **A second copy of each tide**, sent at the same time as the first and swept as soon as the snapshot
  covers it. Whoever finds a free slot puts the copy there instead of a seal. That is safe even if the
  first PUT never landed, because the bytes are the ones that the gatherer tried to store.

The copies cost 13 PUTs a second, which is $5.60 a day at the peak, and nobody waits for them.
The manifest has a second copy for the same reason, but only `repair` puts it
back: a missing manifest is also what an operator's deliberate `rm --recursive` looks like.

A copy can outlive a tide that lost its slot to a seal, so a tide's copy alone is no evidence.

## Evidence by known keys

At first one LIST of `copies/` found the evidence from every term, and one LIST of a log that for a
segment. Each check of a 404 and each takeover waited for it. So when only LIST failed, no replica
could trust a 404 and no standby could take over: a check for a rare fault had made a common fault
stop the fleet. `outage-of-list.md` has the rest. The options, worked through on paper:

- *List, but go on without the answer after a timeout.* Each takeover would be later by the timeout,
  and a slow listing at a lost seal would fork the history.
- *List in the background only.* The same fork, since nothing would hold the standby back.
- **Probe known keys.** The later slots of the same log have known keys, and they carry `acknowledged`.
  Only the name of the term after a lost seal could not be known, so now a seal has a copy too, under the
  number and term of its slot. It is stored after the seal has won and before the new term's first tide,
  so unlike a tide's copy it is evidence. A term can die between the two PUTs. Whoever seals that term
  therefore copies the seal that led to it first.

A reader probes 4 later slots of the tides, and the next 32 only if it finds something. A gatherer probes
34 slots before it seals a replica's log. A listing saw any later object; the probes miss a log whose
remaining segments all lie more than 32 slots after the free one and avoid the two far probes.

The search for a seal that a chain has already passed (`seal.rs`) cannot know which slot to ask for. It
still lists, in a task for which nothing waits.

## One way to put a tide back

A missing tide got its copy from whoever noticed. A damaged one was rewritten only by its own gatherer,
from a cache, so with that gatherer dead the fleet waited for `repair` beside an intact copy. Now
`restore_slot` does both, for tide readers, standbys, cold reads and `repair`, and the cache is gone. A damaged
object that is larger than a seal was a tide. A smaller one needs a later slot or a seal's copy to say what
it was, so a last tide that is cut down to the size of a seal still waits for `repair`.

## Four random runs that failed

- `loss` 4751 and 200170. A tide took a log's last segments and retired the log at once. A header does not
  list retired logs, and `verify` looked for seals and acknowledgements only in live ones, so it did not
  name a lost segment there. It now looks in every log that the snapshot does not wholly cover.
- `restore` 3570 and 201981 had nothing to do with the rollback. A cold read fetches rows as of one tide, and
  then applies the tides that came meanwhile. A replica in Sydney with 2,000 bytes of memory had released
  those already, so it fetched all 16 rows again, every 0.3 to 1 s, until the deadline. Any replica whose
  memory for tides is less than what arrives during a fetch would do so. A fetch now pins the tides that
  arrive after it began. They can exceed the budget, by what arrives during the longest fetch in flight.

Random runs after these changes found seven more faults:

- A process that was paused in the middle of a check took a tide that was lost with its copy for a
  rollback, although the next slot had been filled since. It now looks at that slot again.
- A replica that gave up its local snapshot needed tides that every tide reader had passed, and did not put
  a lost one back. It calls `restore_slot` too.
- A standby had followed a seal into a term without tides, and was paused during a rollback. It then took
  over from that term, beside the true chain. The listing used to show it the other chain. It now reads
  that seal again before it takes over.
- `repair` watches for 6 s whether tides are still being written beyond a lost one. If a snapshot passed
  the lost tide in that time, it still reported itself blocked. It now reports the tide as healed.
- After a rollback under live processes, a replica trusted its local snapshot because its last tides had
  landed late, and took over from there. It now also asks for the first tide of each term, and for tides at
  doubling distances back to the snapshot. That is a sample: a gap shorter than the late tides can escape it.
- A dead gatherer had left two slots with only their copies, and between them a tide without one. The
  probes stopped at that gap, so a replica in Sydney needed two rounds and took over too late. All copies
  that can have been in flight are now probed together.
- The simulator listed keys in the order of `Key`'s variants, so the search for passed seals met a tide's
  copy first and stopped. That order now agrees with the names of those copies.

## Which chain wins after a rollback

Of 147,000 random runs, 13 failed after a rollback under live processes. In 12 of them a row was missing that a
process of the new history had saved, and `verify` found nothing. The first guess was the loss of the
listing at a takeover, but the version with that listing failed in the same way in 1 of 6,000 `restore` runs.

If no manifest was published between the backup and the rollback, an old compactor's swap still succeeds.
It published tides that only its memory held. New processes had meanwhile sealed the backup's last slot and
saved writes after it. They stopped, and the sweeper deleted their segments, because the old chain had retired
or covered logs with the same numbers. The options, worked through on paper:

- *Look for the other chain's seal before publishing.* In two of the random runs, that seal came about 0.3 s
  before the manifest, so its copy would have come too late.
- *Publish only if every tide is in the bucket.* A snapshot could then no longer pass a tide that was lost
  with its copy, which is the one cure that needs no operator.
- *Ask for every tide with HEAD.* That is a request for each tide, for a rare fault.
- **Publish unless a new reader would come to the end of the log, or to another chain** (`rollback.rs`). A gap
  that later slots show to be a loss may be passed, since nobody seals it. If there are more than 32 slots, one listing of the copies shows which
  need a look. At first the check was left out after 1 s, so that an outage of LIST would not stop the
  snapshots. That [let two random runs through](rare-failures.md#20000-random-runs-of-each-kind-at-a2c8489). Now every slot gets a look in that case.

A replica asks the same before it trusts its disk: one had resumed in the old chain, which an old gatherer
was still extending. What remains is a compactor that is paused between the check and its PUT for the whole of
the rollback. No check can close that gap, because the manifest that it swaps has not changed.

In the thirteenth random run, a replica had followed a seal that the rollback undid, and waited for ever at a
lost tide behind it. Only a standby read that seal again, just before a takeover. Now every waiting reader does.
At first that stopped a healthy replica (`restore` 12006316), so a seal that the snapshot covers is not judged.

## Other causes found by those random runs

- `loss` 10001426. A probe's answer was damaged on its way, and gave a wrong size. The later tide was read with
  that size, seemed damaged, and so was no evidence: the lost tide's slot was sealed. A witness is now read as a
  copy is, whole, until it is intact or the same bytes come twice. Only the header of a large tide is tried first.
- `verify` knew old seals only from the lineage, which leaves out terms without tides. It now follows the seals.
- `loss` 10002058, 10006833 and 10015199 were mistakes of the oracle; see `changed-tests.md`.
- `loss` 10007004 is not changed. The merges were still making progress, at a file of 200 bytes each second, when
  the time for cleaning up ran out. That time depends on the number of files, which is counted before the first
  compactor starts and folds the backlog.

## What it costs

A snapshot with new tides costs one LIST and its round trip.
A takeover has one more round trip and one more PUT. Session tokens are 11 characters longer.
