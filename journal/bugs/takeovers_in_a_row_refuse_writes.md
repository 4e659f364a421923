# Healthy replicas refused writes during a series of takeovers

**How it showed.** The check of the promises had `not_ready` from far replicas in `storm` 2303 and `lost-objects` 2301, which breaks K6 and L6.

**Cause.** A 404 for an overdue tide counts for the age only after a search for a lost tide. From Sydney the 404 and the search take 0.9 s or more, and a compactor fills the
slot sooner, which ends the search. So no 404 counted in a short term. The age grew through two or three such terms, and the limit for writes was a limit on the age.

**Fix.** Writes and new watches need a recent *pull*: a 404 that rule R2 trusts, with or without the search (`TideReader::pulled_at`). The age of reads is as strict as before.
A replica that is behind, was paused or cannot read gets no such 404, and refuses writes as before.

**Tests.** `far_replicas_take_writes_through_a_series_of_short_terms`, and `a_replica_that_is_stuck_at_a_lost_tide_stops_taking_writes` for the limit.

**Cost.** No requests. A replica that is stuck at a lost tide, and cannot put it back, takes writes for up to 5.5 s in place of 3.4 s, as a throttled one already did.
Their `seen` is right, so they are only concurrent with more deletes.

**What is left.** Each takeover by a replica takes over 3 s, so three successors that die at once delay a write by over 10 s
(`a_write_shows_within_ten_seconds_although_three_successors_die_at_once`, which is expected to fail).

**Found by** the check of the promises.
