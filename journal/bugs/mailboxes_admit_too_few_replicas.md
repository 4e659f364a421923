# While LIST failed, only 16 replicas were admitted every 2 s

**How it showed.** In `many_replicas_join_through_the_mailboxes_within_ten_seconds`, 100 replicas that restarted together needed about 17 s.

**Found by** a scenario that was written to test [a suspicion](suspicions.md).

**Cause.** Without a listing, the gatherer learns the names of join requests from 16 mailboxes. Replicas that start together overwrite each other
there, and ask again together.

**Fix.** A replica that must ask again also writes one of 512 overflow mailboxes. [The gatherer](../../crates/gatherer/src/joins.rs) reads those only
if it has no complete listing, and its last round found four new requests in the first 16. Neither does so while the store throttles.
100 replicas are now ready within 8 s.

**Test.** That scenario, which fails without the fix.

**Cost.** The format has more mailboxes, which the sweeper deletes like the others. A repeated join request takes one more PUT. While LIST fails and
many replicas join, the gatherer sends 512 GETs about every 2 s, and one more for each name that it finds.

**300 replicas** still needed 9.7 to 10.9 s, since their first round admitted only 16. So the first request writes an overflow mailbox too, which costs each start one PUT.
The test is `a_whole_fleet_always_joins_through_the_mailboxes_within_ten_seconds`.

**What remains.** If the store also throttles, only that first request has an overflow mailbox, and the gatherer does not read it.
