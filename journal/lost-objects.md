# Lost objects, rolled-back buckets and reused prefixes

## The problem

Version one trusted the bucket completely. A free slot meant "the log ends here", and a manifest was
believed if it had the right database id. Reading the code gave five ways to lose saved writes, and
each was then reproduced on running processes:

| What happened to the bucket | Version one | Now |
|---|---|---|
| One segment vanished before it was gathered | 573 saved writes lost, no alarm | 0 of 711 lost, one alarm |
| One tide vanished, and a replica started | Two gatherers ran two histories | One history, one alarm |
| An old copy was put back, and a replica kept its disk | The database forked | The local copy is discarded; 0 of 381 lost |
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
the questions are about distant ones: is this local copy, this session token or this manifest in my
chain? A term has one writer and starts from one tide, so (term, number) already identifies a tide
and its whole past. Each header lists where the last 16 terms ended, which answers the question for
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

The copies cost 13 PUTs a second, which is $5.60 a day at the peak, and nobody waits for them. They
are named by number first, so one LIST finds the evidence from every term. That also covers a lost
seal between two terms. The manifest has a second copy for the same reason, but only `repair` puts it
back: a missing manifest is also what an operator's deliberate `rm --recursive` looks like.

One case nearly went wrong. A copy can outlive a tide that lost its slot to a seal. Taking such a copy
as proof of a lost seal would have led the chain of terms in a circle, so the tide must be in its slot.

## What it costs

A takeover has one more round trip, and a replica's start one LIST and two HEADs. Session tokens are
11 characters longer.
