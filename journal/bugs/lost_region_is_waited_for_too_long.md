# Writes showed after 5 s when a region was lost

**How it showed.** Once a takeover waited 2.5 s for a bucket to count as down, the slowest write took 5.1 s, where it had taken 3.9.

**The cause.** Those 2.5 s began half a second late. A failure was dated when the other two buckets had answered, each kind of GET had its own record, and retries went by their own round's first failure.
Now and then the fence began late too, since an earlier request to the lost bucket was still answered.

**The fix.** A failure counts from its own time, but from at most 0.5 s before the others' answers. All GETs share a record, and a retry is sent just when its failure would complete any record. Two failures must still be 2.5 s apart, with no answer between them.

**The test.** `an_outage_counts_from_the_first_get_that_has_failed_since_one_was_answered`. The late fence has none.

**What is left.** It takes 3.9 to 4.5 s on virtual time, and took 4.8 s in one run on real processes. The choice of the term and its way to Sydney take 1.1 s after the wait.

**Found by** the comparison with the last release.
