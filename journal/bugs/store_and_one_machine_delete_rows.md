# The store and one replica were a year ahead, and every row with a deadline was deleted

**How it showed.** In `store_and_one_machine_delete_rows`, the store's `Date` and one idle replica were a year ahead for
45 s. The compactor and the other replica were right. Rows that were due in a year were deleted, and dated keys
were rejected from then on, even after a restore.

**Cause.** The database's clock stepped to any time that the store and the *highest* wall clock had reached.

**Fix** (rule T1, `gatherer/src/clock.rs`). A step of over 12 s waits for a new report from every live log, for at most 20 s.
One machine that agrees with the present clock prevents it, also the gatherer's own. This is no vote: a machine that is
over 24 s behind the database's clock is known to be wrong, and is ignored. For that to hold from the start, `init` sets the clock.
A process that a tide has shown to be over 12 s behind remembers that through an outage, and reports no time until it agrees with the store.

A wrong replica that *writes* also put its time into timestamps, which left concurrent register writes in no order for a year.
Each header now says whether the clock has made up the last outage. If so, a replica does not use a wall clock that is over 24 s ahead
of it. The age of the tide is bounded by a round trip: it was cut after the own segment that it includes was made.

The first version waited 20 s after an outage too. The random runs `clocks` 2044 and 2604 then failed, because a replica with a wrong clock
stamped by the lagging one. Hence the shorter wait, and a replica that is far ahead now stamps by the store's lower bound.

**Tests.** The scenarios `one_correct_machine_keeps_the_store_and_all_other_machines_from_deleting_rows` and
`a_replica_that_is_years_ahead_together_with_the_store_does_not_spoil_the_order_of_writes`. The scenario
`the_clock_makes_up_a_long_outage_although_machines_are_far_behind` checks that the rule lets go. In every run, the oracle
now fails a large wrong step by a gatherer whose own clock is right.

**Cost.** None of it was measured on real processes.

- The header has one more byte, `clock_is_current`. The fixtures of format 3 were written again.
- After an outage of the whole database of over 12 s, the clock is behind for up to 5 s more. Idle replicas push every 1.5 s
  meanwhile, so that the wait can be that short. Writes at a machine that is behind may then lose to earlier concurrent ones. If the clock
  is over 30 s behind, a key with a home and the true time gets `not_ready` from that home meanwhile.
- After an outage, a newly started machine that is behind by less than the outage and 24 s looks exactly like the one correct machine among wrong ones. If it
  is over 12 s behind, the clock keeps its time until it is corrected or stopped. We chose late expiry over lost rows.

**What is left.** The store and one machine can still carry the clock up to 12 s ahead, or further by drifting together. They can
put a lead of about 35 s into a timestamp, and any lead if a wrong machine begins to gather while the store is wrong.
The random run `clocks` 3117 fails: after an outage of 30 s, a replica that is a year behind loses a write to an earlier one, 7 s into the term.
Most likely the clock had not yet stepped, since the gatherer was behind too and first needed a report.

## Changed tests

- Three scenarios in `expiry.rs` need a clock that was carried ahead, and used the store and one replica for that. They now set every clock
  ahead, and each asserts that the clock has jumped. One waits 30 s for the jump, and not 15 s. Their checks are the same.
- `the_timestamp_of_a_write_that_was_never_stored_is_forgotten_with_its_log` needs a wrong timestamp. An error of ten years no longer gives
  one, so it uses 24 s, and sets the store ahead 5 s earlier. Its checks are the same.
- A simulated database begins with the true time, as one from `init` does.
