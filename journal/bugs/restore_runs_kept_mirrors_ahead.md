# Random runs restored a home, and left its mirrors ahead

This was a bug of the simulator's operator, and not of the database.

**Found by** a developer, when three unrelated changes each made `other_kinds_of_random_run_pass_with_mirrors` fail at seed 4.

**How it showed.** A compactor "stopped for no good reason: the home has gone back in time". Without those changes, seeds 7, 16, 18, 22 and 23 of `--kind restore --places 3` failed the same way.

**Cause.** The message was true. The run had put a backup into the home alone, and a mirror still had a snapshot of the lost history. Rule M7 demands that the compactor exits then.
The run lacked the operator's step that this rule needs, and its six seeds in CI passed by chance.

**Fix.** After the restore, the run deletes a mirror's manifest if its snapshot is not in the restored history. The mirror keeps its files and tides, which is harder for the database than the empty mirror that the manual asks for.
The oracle is unchanged, and so is each run in which no mirror's snapshot is ahead.

**Test.** `a_restored_home_takes_nothing_from_the_lost_history_in_its_mirrors` runs seeds 6 to 23.
`a_compactor_that_has_missed_the_check_stops_and_deletes_nothing_in_the_mirror` still demands the exit.
