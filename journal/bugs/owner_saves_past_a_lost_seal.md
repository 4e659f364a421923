# A paused owner saved a write behind lost seals

**How it showed.** A log was sealed in two places of a quorum while the third was down, and one seal was then lost. The owner resumed, stored its segment in the two places without a seal, and confirmed it. With one bucket, two lost seals did the same. A paused gatherer or swap could pass in that way too.

**The cause.** One object in each place was the whole fence. The sweeper copied no seal that only one place had, and never read a seal, so damage of the same size stayed. An owner confirmed a segment even after it had seen its log retired.

**The fix.** Seals and votes have [twins](../quorum-twins.md), and a vote accepts only what it has promised. The sweeper copies a seal from one place, and reads a few after each listing. An owner that was slow pulls before it confirms (L7).

**The tests.** `an_owner_does_not_pass_a_seal_that_one_place_has_lost_and_another_never_got`, `a_paused_swap_is_not_accepted_by_a_place_that_has_forgotten_a_higher_promise`, `a_seal_that_one_place_has_left_or_has_damaged_is_put_back` and `a_paused_owner_confirms_no_write_behind_seals_that_are_all_lost`.

**Cost.** A write whose segment took over 3 s waits for the next pull. Its outcome is unknown if the log is retired first. A seal that its owner could not delete in one place is copied back to the others.

**Found by** an independent test of the engine, and a reading of the code.
