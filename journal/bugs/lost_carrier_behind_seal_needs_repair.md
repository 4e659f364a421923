# One lost carrier behind a seal stopped strong reads until `repair`

**How it showed.** In the `loss` runs 1000001488 and 1000004409. A seal had won slot *n*, and the owner's carrier slot *n* + 1. A seal was stored in *n* + 2, and the carrier was lost before a tide had it.

**The cause.** A seal shows that the slots up to two before it were filled. That is false if its writer took one of them from a carrier. The next gatherer found a hole in *n*.

**The fix.** A gatherer that has read a carrier seals that log only once a stored tide includes the carrier. No later gatherer then looks at those slots.

**The test** is the scenario `a_log_ends_although_the_carrier_behind_its_seal_is_lost_after_a_gatherer_read_it`.

**The cost.** Such a log is retired about two tides later. There is no further request.

**What is left.** In those two runs the simulator's own stray seal took *n* + 2, and it does not wait for a tide. So random runs can still make this bucket, which no process does.

**Found by** a random simulation.
