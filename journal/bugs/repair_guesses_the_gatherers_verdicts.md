# `repair` had to guess which proposals lost tides had accepted

**How it showed.** After `repair`, a dead replica's conditional write was gone, and so was one of two customers' equal writes. An expired row had its old deadline back, and the plan did not say so.

**Cause.** A verdict was only in its tide, in the next, and a second later in the replica's log. The same segments can lead to either verdict.

**Fix** (rule K9, `gatherer/src/verdicts.rs`). Every tide repeats its term's verdicts since the snapshot. `repair` needs an intact tide after the lost ones anyway, so that has them. An expiry that is still in doubt is named.

| Option | Why not |
|---|---|
| Answer only once the replica's log has the verdict | It adds a round trip to every conditional write. Readers and replays at other replicas would still learn it earlier, and nobody waits for an expiry. |
| An object of verdicts beside each tide | It is a third PUT for each tide, and as likely to be lost with it. |

**Tests.** In `fixed`: `repair_drops_a_dead_replicas_conditional_write.py`, `repair_keeps_one_of_two_customers_writes.py`, and `repair_revives_an_expired_row_and_its_deadline.py`, which failed only in some runs.

**Cost.** No request and no wait. About 10 bytes in each tide while proposals are in use, and 5 for each one that was dropped since the snapshot: usually up to 128 of them, and never over 1,024.

**Left.** `repair` still deduces, and names what it cannot, in two cases. A third, a term's last tides, [is fixed](repair_guesses_for_a_terms_last_tides.md).

- A log's dropped proposals were left out of the list. Its accepted ones are in doubt only if it has not recorded them, which takes over 1,024 such drops, or a resync.
- An earlier release was gathering.

**Later fix.** [The cuts](../cuts.md) replaced all of this, and closed what was left: `either_winner_of_two_conditional_writes_wins_again`.

**Found by** a review of the documented limits, and independent tests of `repair`.
