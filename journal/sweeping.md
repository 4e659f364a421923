# Sweeping

## The problem

At peak the fleet stores 3,000 segments a second, and all must go again. A wrong delete loses saved
writes, and the sweeper cannot be fenced: it may freeze with a delete in hand, and the request may
land an hour later, under another compactor. These are the interleavings that shape the rules.

1. A replica freezes. Its log is sealed and retired, and the sweeper deletes everything in it. The
   replica wakes, finds its next slot free, and reports a write as saved in a log that nobody reads.
2. A compactor stores a file and pauses before it publishes. A sweeper finds that no manifest names
   the file, and that it is old, and deletes it. The compactor publishes.
3. A swap of the manifest times out. The compactor takes it for failed and deletes the new files,
   or for done and deletes the old ones. Either may be wrong.

## The rules

`crates/compactor/src/sweep/rules.rs` is one function with no clock. It allows only what stays safe
however late the delete lands. Time can then delay a delete, but never justify one.

| Object | May go when | Goes |
|---|---|---|
| Segment | a published manifest covers its slot | at once |
| Seal in a replica's log | its log is live and its slot covered, so it is false | at once |
| Tide | a published manifest covers it | after `keep` |
| Seal in the tide log, or of a retired log | never (1) | its owner deletes a retired log's |
| File of an earlier epoch | this epoch's manifest does not name it (2) | after `keep` |
| File of this epoch | neither the manifest nor the tree has it | after `keep`, or with no wait if it was never published |
| File of a later epoch | never | |
| Join, handover | always, since its sender repeats it | once the manifest lists it, or after 4 s |

A listing tells a seal by its size, and anything that small counts as one.

For (3), the tree stands still until the swap is settled, so the old files are in the manifest and
the new ones in the tree. An unclear swap is settled by reading the manifest: within an epoch that
was clearly won, equal contents prove that it is ours. Giving the epoch up would also be safe, but
each lost answer would then stop folding for 21 s at the default settings.

## Finding the garbage

The figures are arithmetic, for 3,000 segments a second, a manifest every 10 s and 80 ms a request.

| | LISTs a minute | Time to sweep one manifest's segments | |
|---|---|---|---|
| List the logs after each manifest | 180 | 2.4 s of pages in turn, then the deletes | Simple, and falls behind at four times the load. |
| Delete the slots between two vectors | 0 | 30 bulk deletes, 8 at a time: 0.3 s | Misses what lands late, and what a predecessor left. |
| **Both, listing at most every 30 s** | up to 60 | 0.3 s | $0.02 an hour, beside $54 for storing the segments. |

The logs are also listed when one retires, since only that shows where its seal lies. Tides and
files are few, and are listed ten times in each `keep`. No list of pending deletes is stored or
even kept: a failed delete, a crash and a late PUT are all repaired by the next listing.

## Two leaks that the first rules had

- "Unnamed files of earlier epochs, and files that this epoch replaced" misses the files that an
  epoch writes and never publishes. Those are common, since a fold's output is often merged away
  before the next manifest, and an epoch can last for months. So the tree keeps a live set of the
  names it holds. A name enters before its PUT and never returns once it leaves, which makes
  "listed, and afterwards not held" proof of garbage.
- "Joins that a manifest covers" misses a replica that joins and leaves between two manifests. Its
  join would stay, and each new gatherer would admit it again.

## Limits

- A new epoch knows nothing of when things were superseded, so it starts `keep` afresh. Compactors
  that change more often than `keep` sweep only segments and joins.
- On Google Cloud Storage the client deletes one object a request, ten at a time for each batch.
  At 80 ms that is 1,000 a second, short of the peak. S3 and Azure delete in bulk.
