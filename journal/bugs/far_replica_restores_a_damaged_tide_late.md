# A far replica that alone met a damaged tide refused writes

**Found by** seed 17 of `a_damaged_tide_just_before_a_takeover_makes_no_far_replica_refuse_writes`, which is its test.

**Cause.** The nearer readers had passed the slot before the damage. Sydney needed seven round trips to put the copy back, and its age passed 3 s.

**Fix.** Two of those read the later tides, which can only show that a seal's copy is wrong. They are left out if the copy has the size of a tide.

**Cost.** One HEAD.
