# A place that has forgotten is replaced, and not refilled

## The problem

In format 4 the sweeper refilled an emptied place of a quorum, and then raised its counter again. Five known losses came from that:

- A check that was slow enough passed after the refill, and vouched for a 404 from before it.
- A segment, a seal or a vote that was on its way to a second place was missed by the refill. Two timers narrowed that window, and could not close it.
- The counters sorted after the twins, so a second deletion took a refilled twin before it took them.
- A new list had no counters until a compactor had run, and a place without counters counted.
- An empty bucket of the same name in another store was refilled too. A guess about the variables caught some of those.

## The options

[`replacement.py`](../testing/models/replacement.py) searches every schedule of the first three.

| Option | Result |
|---|---|
| Refill under the same id | A saved segment is found absent, after 10 steps. |
| Refill under a new id in the same list | The same, after 10 steps. The owner has counted the old place, and its second PUT lands after the copy. Each answer would have to name the ids of the other places too. |
| **A move to the same buckets, with new marks** | Safe in all 29,990 states. It fails if the lists share a mark, or the move ends before the snapshot covers the old list. |
| That move, with every key under the place's id | Not built. It was the first plan, so that old requests miss the new place. But rule Q16 already puts each slot in one list, and votes are kept for each list. Only the mark needs a key of its own. |

The move needs no new rule in any reader, writer or sealer: to them an unsound place is one that fails. Nothing is copied but files.

**A mark is never put back,** not even from its twin. A deletion that has passed the first key would take the twin and all else, and leave the new object to vouch for an empty place. So a place that has lost one of the two is replaced as well.

**Wrong guesses about a new mark.** It is created with the counter 0, which is never sound, and raised by compare-and-swap. The model showed that this is not enough:

- After one round of the counters, a paused rival of `init` could create the mark again and raise it to 1, which no record exceeded. So there are two rounds.
- S3's revision is a hash of the contents. The rival's mark had the same bytes as the first, so one repeated swap of the first raised it further. So a mark has a random number of its creator.

**An unsound place is still read.** The first draft failed all of its requests. But a place that has lost only its marks may have the last copy of a segment whose other place has lost both objects, and the manual promises that this loses nothing. So only its 404s, writes and listings fail.

**Which empty bucket is the place?** No object can tell an emptied bucket from an empty one in another store. So the marks of the others hold a hash of each endpoint and URL at which the place was sound. At any other address the operator must say so, by `places set`.

**`repair` keeps the refill.** A move needs servers and a sound majority. A stopped database has no servers, and one with an emptied and a destroyed place has no majority. So `repair --accept-loss` still copies the slots, but refuses while tides come and a majority is sound. It makes only the twin of the mark sound, so that the next compactor replaces the place. Until then, a process that was only paused during the repair has the first two risks above.

## The cost

- Nothing on a healthy write or tide. A process reads a place's mark before its first write there, or after its first 404, once for each list.
- A round of the counters is 6 GETs and 6 PUTs every 2 s, as before. `init` and a move take 9 more round trips.
- A replacement is a takeover and two changes of the epoch. The place is spare again only once a snapshot covers the move: 25 to 28 s in three runs on real processes, with default settings and one idle replica. No write failed, and the slowest took 0.21 s. The refill took about 4 s. A dead replica's log adds up to `retire_after`.
- The 2 s wait before a refill is gone, with the guess about the variables.

## What no rule fixes

**A place loses both objects of a slot and keeps its marks, while the other holder is down.** The two places that answer then hold the same bytes as if the segment had never been written, and the owner may be dead. In that state a quorum must go on, or it would not outlive a region.
A mark that recorded each segment would be a third object, which could be lost in the same way, and each save would wait for it. Only a fourth region helps.

**Every early PUT of a mark lands again after its place is emptied,** in order, and before the counters have moved on. That replays the place's history, and is a rollback that nothing shows. It takes three late PUTs.

## Random runs

Before the leases and fences, `--kind quorum-losses` missed a deadline in 6 of 260 runs, against 1 of 200 for format 4. None lost anything.
In five, takeovers collided after the faults. The four that were traced did so before any replacement began. That issue is older, but may be more likely now that an unsound place gives no promise.
In the sixth, a strong read timed out during the takeover of a replacement.
