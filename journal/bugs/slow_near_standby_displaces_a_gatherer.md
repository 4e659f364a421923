# A near standby with slow requests kept displacing a healthy far gatherer

**Found by** a tester of [the handover to a nearer standby](far_gatherer_keeps_the_work.md), before its release.

**Cause.** The standby went by its shortest round trip, and its rehearsal passed any request under a second.

**Fix** (`is_quicker_than_gatherer`). All its rehearsed reads of logs and PUTs of tides must now end within the gatherer's shortest round trip.

**Test.** `a_near_compactor_with_slow_requests_leaves_a_far_one_alone`.

**Cost.** On a store with a long tail of latencies, the handover may need several rehearsals, 2 s apart. One that is always too slow keeps rehearsing.
