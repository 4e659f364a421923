# Correct replicas refuse writes while another joins a gatherer that is ahead with the store

This bug is **open**. It came with [the wait for new reports](slow_replica_follows_the_store_after_outage.md).

**How it showed.** In `wrong-clocks` 5350, six replicas with right clocks refused 191 writes within 0.8 s. The script `fast_joiner_makes_correct_replicas_refuse` shows it at half of all joins, and never with right clocks.

**Cause.** If the store and the gatherer are ahead, a new term announces a step. A tide that then admits a log looks to a correct replica just as the end of an outage looks to one that is behind. So it waits for that log's first report, for up to 3 s.

**Why the wait stays.** No fix was tried. Without the wait, the replica that is behind orders writes wrongly, which takes only one wrong clock. This takes two, and the refused writes are safe to send again.

**Test.** `a_right_replica_takes_writes_while_another_joins_a_gatherer_that_is_ahead_with_the_store` is expected to fail.

**Found by** the check of the promises.
