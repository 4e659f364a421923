# A watch on a cut-off replica ended up to 2 s late

**How it showed.** A watch that was resumed 1.7 s into a cut ended 6.7 s into it, where 5 s are promised. The check of the promises showed it in `past` 42081, and by chance in CI's `short` 1.

**Cause.** A waiting watch looked at the age of the last pull only when the replica's state changed, or at its own heartbeat. On a cut-off replica nothing changes.

**Fix.** Each step of a watch also waits for the moment at which the last pull becomes too old. That is a new timer, but no new limit: it runs to `MAX_PULL_AGE`.

**Test.** `a_watch_that_begins_during_a_cut_ends_as_early`.

**Found by** the check of the promises.
