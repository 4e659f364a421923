# A reading that nothing confirmed raised a timestamp

**How it showed.** Two of 10,000 random runs of the kind `clocks`. In 2010006668 a write was stamped 599 s ahead, and in 2010008488 3.5 s ahead. Such a write beats concurrent ones that came later.

**Causes.** In both, a time was used beyond what its evidence showed.

- 2010006668 had two wrong dates. The process's first answer was a year early, so the right dates counted as a jump for 3 s. One date that was 600 s ahead then replaced that jump.
  The date in the last tide was after the believed one, and that was taken to confirm the jump, whatever its size. The machine's own clock, 55 s behind, played no part.
- In 2010008488 a replica stamped a write while the store was 55 s ahead, and its next one 51 s later. The clock then seemed to have fallen by only 3.5 s, which passed for jitter,
  so the log gave the old timestamp again. The slow answers in that run played no part.

**Fix.** A reading counts only for the time that it showed, and for the moment at which it showed it. A tide confirms a jump up to its own date (`bucket/src/client/date.rs`). A log measures a fall from its
last timestamp plus the time since that was read (`replica/src/state/own_log/stamp.rs`). The oracle is unchanged.

**Tests.** `a_date_that_is_ahead_raises_no_timestamp_although_the_first_one_was_too_early`, `a_timestamp_that_was_far_ahead_is_not_given_again_when_the_true_time_comes_near_it`, and a unit test in `date.rs`.
The planted bugs are `tide_confirms_any_date` and `old_lead_returns`.

**Cost.** For 3 s after a suspension, a machine whose own clock is wrong too stamps with the date of its last tide. That is a second or two behind while somebody gathers.

**Also seen.** `clocks` 2010006932 is one of the runs in which [a replica reported the time 0](../rare-failures.md), which means no reading. It now reports 1 ms (`a_clock_that_is_set_back_to_1970_still_counts`).

**Found by** a random simulation.
