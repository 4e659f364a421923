# The only correct replica took itself for behind, and rows were deleted early

**Found by** the scenario `one_correct_replica_keeps_all_else_that_runs_fast_from_deleting_a_row_early`, once another change had shifted its schedule.

**How it showed.** The store and all machines but one idle replica ran 90% fast. In a few seeds out of a hundred, rows were deleted before their deadline.

**Cause.** An idle replica reports its wall clock every 10 s, and the agreed time runs with the gatherer in between. Its lead then reached 12 s.
A replica that sees such a lead takes its own wall clock for behind, and stops reporting it. Nothing held the agreed time back after that.

**Fix** (`is_report_due` in `replica/src/state/stamp_clock.rs`). An idle replica reports as soon as a tide's agreed time is 6 s ahead of its wall clock.

**Test.** `an_idle_correct_replica_reports_before_it_would_count_as_behind`. Its seed 22 fails without the fix.

**Cost.** One empty segment every 1.5 s from a replica whose wall clock is 6 to 12 s behind the agreed time, until that time has fallen to it. None with right clocks.
