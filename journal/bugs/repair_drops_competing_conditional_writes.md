# `repair` dropped a conditional write whose row had another write

**How it showed.** Several tides were lost with their copies. After `repair`, a saved conditional increment was gone.

**Cause.** The same segments can lead to either verdict, depending on which was gathered first. Only the tides recorded it.

**Fix.** A replica names its accepted proposals, except those that only one receipt guards, in its next segment, and `repair` believes that. An idle log pushes that segment after a second, or when it stops.
The wait is there so that a client's next write carries the record, and is not held up by a push of its own.

**Tests.** `fixed/repair_drops_competing_conditional_writes.py`. At first only a waiting attempt made the record, which failed `fixed/repair_drops_a_conditional_write_that_was_resent.py`.

**Cost.** A few bytes for each conditional write, expiry, and proposal with a token, and one more PUT if its replica writes nothing for a second after it.

If the replica dies within that second, [later tides have the verdict](repair_guesses_the_gatherers_verdicts.md).

**Found by** a review of the documented limits, which gave each a script.
