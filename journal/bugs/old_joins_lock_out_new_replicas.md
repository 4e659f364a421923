# While DELETE failed, 2,000 old join requests kept new replicas out

**How it showed.** In `old_joins_lock_out_new_replicas`, a new replica whose request sorted after 2,000 old ones never got a log.

**The cause.** The gatherer lists only the first 2,000 requests, and read the mailboxes only when the listing failed or was slow. A request for a handover was missed in the same way.

**The fix.** It also reads the mailboxes, and looks for a handover request, when the listing is full.

**The test** is `requests_are_found_although_old_ones_fill_the_listing`.

**The cost.** 17 more reads in each round of looking for requests, while the listing is full.

**What remains.** The old requests are still admitted again after each retirement, until DELETE works. Hundreds of replicas that start together then share the 16 mailboxes, which was not tried.
