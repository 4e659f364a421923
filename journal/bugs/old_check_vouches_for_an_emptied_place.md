# A check from before a place was emptied vouched for its "absent"

**How it showed.** Sydney gathered, and had no link to US-East. A write was saved in US-East and London, and London was emptied. A strong read within the next second missed the write.

**Cause.** All decisions of one second shared a check of the continuity marks (rule Q27).

**Fix.** The end of a replica's log needs a check that was sent after the answers. That covers strong reads, and the step before a log is sealed.

To do the same for seals, even with the check sent beside the request, made a write take 3.3 s to show in `a_destroyed_bucket_is_replaced_under_load…`, against its 3 s.

**Test.** `fixed/old_check_vouches_for_an_emptied_place.py`.

**Cost.** While a place is down, a drain takes one or two more round trips between the other two.

**Left.** Seals, tides and votes still share a check for a second.

**Found by** an independent test of the core.
