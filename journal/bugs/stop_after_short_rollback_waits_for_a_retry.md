# A far replica could take more than 10 s to stop after a short rollback

**How it showed.** `running_processes_stop_after_a_short_rollback_of_a_log_that_has_been_retired` failed with seed 2, and in 5 of 240 runs over 60 seeds. One replica still ran 10 s after the rollback.

**Cause.** The check for a rollback examines the first missing tide twice, and probes the slots 1, 4, 16 and 64 after it. The hole covered the first three, and the gatherer, which had gone on, filled the fourth between the two examinations.
So the first found the end of the log, and the second a hole. The check took that for a store whose answers differ, waited about 3 s, and began again. That takes over 20 round trips.

**Fix** (`check_reachable` in `log/src/rollback.rs`). If the end of the log turns out to be a hole, the check goes on as for any hole: it is a rollback if segments are gone too. Any other change of the answer still leads to a retry.

**Tests.** That scenario, with its seeds and limits unchanged.

**Cost.** None. The search for the segments would have been made after the retry.

**Found by** a simulator scenario in CI.
