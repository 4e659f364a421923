# What can be repaired, and what must not be guessed

A repair runs while replicas do, and some of them may have read the object while it was whole. So it
must keep the rule that a read is a function of its version vector. Where it cannot, it refuses.

What this page says about deducing tides was replaced by [the cuts](cuts.md).

## A segment that no tide includes

A corrupt segment used to retire its log. One flipped bit in the first of 8 segments then cost all 8,
where losing that segment altogether cost one. It is now treated as [a lost one](#lost-objects), provided
that it is known to have been a segment: it is larger than a seal, or a later slot shows that it was stored.
Otherwise it may have been a seal, and the writes behind it may have been refused, so the log ends there.

Replacing it with a seal retires the log, but done alone that has two holes:

1. The owner is only paused. It resumes, fills its next slot, and reports "saved" behind the seal. So
   the *end* of the log is sealed first.
2. A gatherer read the segment before it was damaged, and was paused. The owner sees the new seal and
   reports "refused". The gatherer resumes, and the write appears. So the repair first sees tides go
   by without the segment, or else seals the gatherer's term.

The second safeguard is in part a matter of timing: a gatherer that stores tides for seconds while it
holds a segment back would get past it.

## A tide

The segments are still in the logs, so the only question is which of them the tide held. Its header
says so, and has a checksum of its own. If the header is lost too, the tides on either side bound
the answer, and the cut in each log is searched for until the rest gathers to exactly the rows of
the later tide. If there is no later tide, nothing shows what a replica may have seen, and the repair
does not guess: see "Tides that cannot be had again".

The first version tried each order of the logs until the rows had the checksum recorded in the
header, and took that as proof. A test found different bytes with the same checksum. Each part of a
SST ends in its own CRC, and the CRC of data followed by its CRC is the same whatever the data.
The outer checksum catches damage as well as any, but between two valid SSTs it tells only the
sizes of their parts. The repair now picks the order closest to the surviving bytes.

## A seal in the tide log

It must name the same successor, or the history could fork. The successor is recovered from the
seal's own bytes, or as the one term that begins at that slot and to which no other seal leads.

## Lost objects

Version one's `verify` passed a database that had lost a segment, because a gap in a log is also what
a crash leaves: several slots are stored at once. Format 2 has the evidence that tells the two apart,
and `verify/evidence.rs` lists it. All evidence is read before the slot in question, and the manifest
after it, so neither a late PUT nor the sweeper causes a false alarm.

**A tide's copy is not proof.** It shows what the gatherer tried to store. If a seal won the slot and
the seal is what was lost, putting the copy back would fork the history. So the copy is used only if
something shows that the slot held a tide: a later `acknowledged`, a segment that had applied it, a
later lineage, or damaged bytes that are too many for a seal. The last is the weakest evidence, and a
seal's copy overrules it: a seal that was overwritten by a block of zeros was once replaced by the tide
that it had kept out.

**A lost segment** could retire its log. That would lose every later write of
the log, all of them reported as saved. An empty segment in its place loses only what the bucket lost.
The price is that a later write can appear without an earlier one of the same session. The repair
first waits for the owner, and then uses create-if-absent, so it never replaces the real segment.
From 1,000 missing segments on, the log is retired after all. A bucket that is put back by a day lacks
some 800,000 in each busy log, and whoever did that wanted those writes undone.

**The manifest** comes back from its newest copy, which can be a generation behind. The first attempt
gave it the next generation, and the simulator showed that number being used twice. The generation and
the epoch now both jump by 1,000. It also lost a manifest before any process had stored a copy, so
`init` now stores one.

`init` used to succeed where only the manifest was lost, and `verify` then offered the real data for
deletion. And one object of an earlier database made `repair` give up. Both now ask one question: which
databases under this prefix have a copy of their manifest? Refusing `init` for any object at all was
rejected, because a process that outlives its emptied bucket writes a few more.

That still let `init` succeed where every copy was lost too. It now also refuses a prefix with a snapshot file or a
seal of the tide log. A database with any data has one of those, and a process that outlives its bucket seldom stores one.

**What cannot be named.** The newest tide, when only its copy is left, looks the same as a gatherer that
died between its two PUTs. `verify` says nothing, since that state follows ordinary crashes, and the
next gatherer fills the slot from the copy.

## Tides that cannot be had again

Refusing, as before, left only `export --skip-corrupt`, which loses every write from that tide on
although the segments are all there. The repair now seals the slot and lets a new term gather them
again. Three things make that safe.

1. A tide's number gets a new meaning, which format 2 can detect, since a tide is known by its term
   too. A process that is still beyond the hole would go on in the old chain until it next reads a
   conflicting manifest, so the repair watches for 6 s and refuses if any tide is written. That cannot
   see a paused process, and the plan says so.
2. A write with `seen` 86 would count as having seen a delete in the new tide 70. So its `seen` is
   lowered to the last common tide. Lowering can only make a delete win; raising could undo one.
3. The lost tides may have admitted logs. The next gatherer would give their ids to other replicas,
   and never gather their saved writes. So the repair writes the first tide of the new term itself,
   and admits them there.

Moving a log's leftover segments down to close a large gap was rejected: a crash halfway would leave
writes in two slots, and they would count twice.

Tried with a compactor and two busy replicas as processes, at the standard latency:

| Damage | Result |
|---|---|
| Two consecutive tides and both copies deleted, all processes killed | Both named. 21 tides given up; all 77 saved writes read back. |
| The manifest deleted under load | Named, and put back from its copy; all 116 saved writes read back. |
| A 15 s old copy written over the bucket, under load | The newer manifest put back from its copy; all 251 saved writes read back. |
| The bucket emptied and that copy put back, under load | The database ran again from the copy, with 45 writes from the leftover segments. |

The last run showed something unforeseen. Before it noticed the change, the running sweeper deleted the
copy's snapshot file, which was garbage by its own manifest. No repair can undo that, so the runbook says
to copy such files again, and to restore into a new prefix in the first place.

## A snapshot file

Dropping its bad blocks in place was rejected. Replicas that had cached those rows would go on
showing them at a version where others do not, and a lost block in an upper run would bring deleted
rows back. `repair` names the key ranges, and `export --skip-corrupt` writes out all rows outside them.

A file that was lost raised no alarm, because every reader took a 404 to mean that the file had been
swept. `export --skip-corrupt` then wrote no rows and succeeded, while replicas still held them all. Now a
reader that gets a 404 reads the manifest, and calls the file lost if that still names it, twice in a row.
It sends no request if the manifest that it knows has dropped the file, so a slow reader adds little work.
An export that has left anything out fails, and the runbook takes the rows from a replica. Nothing looks
for a lost file that nobody reads, except `verify`.

## Fuzzing

Random edits under recomputed checksums (20,000 in each test run) found nothing. The coverage-guided
fuzzer in `testing/fuzz/` found a panic within a minute: a segment with an empty key decoded, and then failed
an assertion in the gatherer, as it would have in each successor. Such a segment is now corrupt. A
second run of 3 million inputs, starting from the first one's crashes, found nothing more.
