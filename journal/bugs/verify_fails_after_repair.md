# `verify` failed after `repair` had finished

**How it showed.** Once, by hand, over a segment that a tide already included. `repair` said that there was nothing to repair.

**The cause.** `verify` failed over any bad object, and `repair` leaves those that are not needed to the sweeper.

**The fix.** `verify` still names such objects, but succeeds if there are no others. An object that may be a seal is not among them.

**The test** is `a_bad_segment_that_a_tide_includes_costs_nothing`.

**The cost.** The exit status of `verify` no longer shows damage that does no harm.
