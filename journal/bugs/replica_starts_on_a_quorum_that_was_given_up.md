# A replica started on a quorum that was given up

**How it showed.** The promoted bucket answered a second late, and a write was saved in the old database.

**Cause.** The start looked only at the places that had answered before a majority had.

**Fix.** A server waits 2 s for every place, and a command 3 s, in [the check at every start](../identity-and-order.md). A server goes on asking, and exits at a later answer.

**Tests.** [The script](../../testing/known-bugs/fixed/replica_starts_on_a_quorum_that_was_given_up.py), and `a_process_stops_when_a_place_that_was_promoted_answers_only_after_its_start`.

**Cost.** A start takes up to 2 s longer while a place hangs. If the promoted bucket is later than that, writes can be saved until it answers.

**Found by** an independent test of the engine.
