# Partly open: a wrong timestamp lets half of a write win

**How it shows.** A sets x and y. B sets both later, and has not seen A. C has seen B and sets x, with a timestamp that is a minute behind. Then y has B's value, and x has A's.

**Cause.** C replaces B in x, and then loses to A by its timestamp.

**Fix, for one wrong clock.** C's replica took the time from a gateway, although its own clock and the last tide's date both contradicted that. It now goes by those two. This holds only for a `Date` that is behind:
one that is ahead of both looks like the end of an outage at a replica whose clock is slow.

**Test.** `a_tide_and_the_wall_clock_together_overrule_dates_that_are_always_behind`, and the control of the script `wrong_clock_lets_half_a_write_win`.

**Open.** That script still fails, since its replica's own clock is now wrong too. So it would if the store itself were set back. One order for all registers needs C to rank above all that B ranks above.
A write reads no row, so C would have to inherit the highest timestamp of all that it has seen. [That was the former design](../no-clock.md), in which one timestamp from the future misordered all later writes for good.
The other way is that the join raises C's rank to B's. But it sees B only in the registers that both have set, so a C with two registers would get two ranks, and could itself win by half.

**Found by** the design of the clocks, which accepted it.
