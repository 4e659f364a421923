# Nobody gathered while a slow bucket alone had the last tides

**Found by** an independent test of the quorum.

**How it showed.** One bucket had missed the last seconds of tides, and a second forgot them. The third answered in 0.85 s. Nothing was lost, but no compactor took over for over 40 s.

**Cause.** A standby does not take over while its reader is behind. The reader probes the two quicker places, and waits for the third only once no tide has come for 1.3 s. So it found one tide about every two seconds.
It goes around a near place that lacks tides, but never to one that is too slow to give a lease.

**Fix.** After a tide that only such a place has, the probes of the next 32 wait for that place too. A healthy place gives a lease, so a healthy quorum is not affected.

**Test.** `a_takeover_adopts_the_tides_that_only_a_slow_place_has`, which failed without the fix.

**Cost.** Up to 32 tides are probed in all three places.
