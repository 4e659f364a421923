# A dead replica's last segments in a rolled back or slow place stopped a quorum for 90 s

**How it showed.** In one run of the mix `short-quorum` on a loaded machine, Sydney's bucket was rolled back, and a replica there was cut off and later killed.
From the next takeover on, no write of four replicas reached a tide, for three terms and 97 s. New replicas stayed `not_ready`, strong reads timed out, and an export hung. Nothing was lost.

**The cause.** The dead replica's log had 22 more segments than the tides, and evidently the first of them lay in Sydney alone. The buckets were not kept, so that is inferred from the record.
Two kinds of read disagreed about such a slot:

- A drain or a seal *decides*, so it waits for a silent place that is not down (Q2c), and uses what it finds even in an unsound one (Q29a). It found the segment, and left it to the log's reader.
- The reader's probe waits for no silent place. It found nothing, or a seal, and the search began again.

So the term's first drain never ended. Until it ends, a log waits at any proposal from before the term (K10), and every busy log had one. That spread the stall from one dead log to all.
A place that is only slow has the same effect, with no rollback.

**Wrong guesses.** The replacement of the place and the death of the compactors played no part: the stall began 2 s before the one, and 22 s before the other. A compactor that started afresh ended it, probably because it had yet to find Sydney unsound.

**The fix.** Once a search has found a segment in a silent place, the reader's probes are decisions too, until one misses. Whatever a search can find, the reader can then read.
Handing the one segment to the reader would also end the loop, but each further segment would then take a search of its own, and the pause of 0.5 s after a seal.

**The tests.** `a_log_ends_although_only_an_unsound_place_has_its_last_segments` and `a_log_ends_although_only_a_slow_place_has_its_last_segments`, with and without a seal in another place. Without the fix, their strong read times out.

**The cost.** None while no place is silent. The protocol is the same, since the gatherer could always take a segment from any one place (Q3).

**Found by** the check of the promises on real processes.
