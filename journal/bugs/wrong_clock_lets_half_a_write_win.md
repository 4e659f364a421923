# A wrong timestamp let half of a write win

**How it showed.** A sets x and y. B sets both later, and has not seen A. C has seen B and sets x, with a timestamp that is a minute behind. Then y had B's value, and x had A's.

**Cause.** C replaced B in x, and then lost to A by its timestamp.

**First fix, for one wrong clock.** C's replica took the time from a gateway, although its own clock and the last tide's date both contradicted that. It now goes by those two.
That did not help if its own clock was wrong too, or the store itself was set back.

**Fix.** [All writes are in one order](../one-order.md), in which C comes after B, and so after A.

**Tests.** `a_wrong_timestamp_lets_no_write_win_in_one_register_and_lose_in_another`, and `a_tide_and_the_wall_clock_together_overrule_dates_that_are_always_behind`. In every run, the simulator's oracle demands that a write comes after all that it has seen.

**Found by** the design of the clocks, which accepted it.
