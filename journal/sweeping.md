# Sweeping

## The problem

At peak the fleet stores 3,000 segments a second, and all must go again. A wrong delete loses saved
writes, and the sweeper cannot be fenced: it may pause with a delete still to send, and the request may
land an hour later, under another compactor. These are the interleavings that shape the rules.

1. A replica pauses. Its log is sealed and retired, and the sweeper deletes everything in it. The
   replica resumes, finds its next slot free, and reports a write as saved in a log that nobody reads.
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
| File of an earlier epoch | this epoch's manifest does not name it (2) | after `keep`, or with no wait if it was never published |
| File of this epoch | neither the manifest nor the tree has it | after `keep`, or with no wait if it was never published |
| File of a later epoch | never | |
| Join request, handover | always, since its sender repeats it | once the manifest lists it, or after 4 s |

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
- "Join requests that a manifest covers" misses a replica that joins and leaves between two manifests. Its
  join request would stay, and each new gatherer would admit it again.

## Counting `keep` across restarts

In version one a new epoch began `keep` afresh for everything. With a compactor that restarted more
often than `keep`, no tide and no replaced file was ever swept.

| Evidence of how long an object has been superseded | Verdict |
|---|---|
| The store's modification times, compared with each other | They tell when an object was written. A bottom file may be a month old and replaced a second ago. |
| A wall-clock time in the manifest | One compactor with a wrong clock would sweep early, or stop the sweeping. |
| An object of its own | One more request for each manifest, and a second mutable object. |
| **The remaining time, in the manifest** | Chosen. Each process subtracts only what its own monotonic clock has measured. |

It is an optional extension of the manifest: about 32 deadlines for tides, and one for each of up to
1,024 replaced files. A standby also subtracts the time for which it watched the manifest. Time in
which no compactor runs is not counted, which can only delay a delete.

On real processes, with `keep` at 20 s, one row rewritten for 150 s, and a restart every 15 s:

| | Tides left | Snapshot files left |
|---|---|---|
| Version one | 1,981, which is all | 157 |
| Now | 295 | 25 |
| Now, with no restarts | 330 | 25 |

## Listings that fail

One failed page used to restart a whole listing, four times at most, and the sweeper then took the
folder for empty and said nothing. So the larger the backlog, the less likely it was to be swept. A
listing now goes on after its last key, and its attempts are counted afresh after any progress. The
sweeper deletes page by page, with at most eight pages in memory in place of a million keys. It logs
and counts each failure. Listing the logs no longer delays the deletes that need no listing.

Going on after a key needs a store that lists in order. A local file system does not, so its listing
is read whole and sorted. A remote store that is seen to list out of order gets an error, not a gap.

## A bucket that is put back

The rules assume that history only moves forward. If an operator puts an older copy back, a compactor
that was paused holds a manifest by which the copy's live objects are garbage. So the sweeper reads the
manifest before each bulk delete, which is one conditional GET for up to 1,000 keys.

That the manifest descends from the known one is not enough. Another compactor may have worked on the
copy and passed our generation, on the same tides but with files that we replaced. So a later
generation counts only once this epoch has itself published it. The test fails without either check.

## A compactor that cannot fold

Publishing is the heartbeat, so a compactor that could publish but not store files kept its
standbys waiting for ever. It now gives the epoch up after three manifests, and at least 10 s, that
cover no new tide. Time is counted in published manifests, so an outage of the bucket does not count.
Nor does a fold that is slow and has not failed, since a successor would only begin it again.

At first only the wait before the next claim grew. Two failing compactors then changed the epoch 18
times in 300 s, and the test allows 15. Now the timeout doubles as well, up to four times its first
value. The wait grows beyond that, so that a third, healthy compactor gets its turn.

## Limits

- A delete that was already on its way when a copy was put back still lands. Stop every process first.
- This list once said that the client deletes one object a request on Google's store, and so only 1,000 a second. That is untrue of `object_store` 0.14.3.
  It sends each page of 1,000 keys as ten batches at once, and the sweeper has eight or more pages in flight. So a batch may take 2.5 s before 3,000 deletes a second are too many.
  The imitation of that store takes only batches, so its tests fail if single deletes return. The real store was not measured.
