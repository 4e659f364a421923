# A gatherer that alone gets 503s gives up late

**How it showed.** `partial` seed 0. The store refused 80% of the only compactor's PUTs of copies. It gathered for 20 s more, and then stopped during a strong read, which timed out.

**Cause.** A gatherer's 503s are excused until segments have come in for 4 s without reports of throttling. A tide that was held up in that time was forgotten, so the gatherer stopped only
when chance held up another. And the 4 s began anew after each second without a segment, so in a quiet fleet they never ended.

**Fix.** The gatherer remembers the held-up tide while its 503s go on, and stops at the first refusal after the excuse. Gaps between segments no longer restart the 4 s, and time in which tides are stored and reads are served counts too.

**Tests.** `a_process_that_half_works_stops_neither_convergence_nor_compaction`, `a_gatherer_that_alone_gets_503s_gives_way_although_no_replica_reports_anything`,
and the unit test `a_gatherers_503s_count_against_it_although_a_quiet_fleet_reports_with_gaps`.

**Cost.** No request. If the store throttles a fleet that is too quiet to report it, a gatherer may give way needlessly.

**Left.** Chance still decides when the first tide is held up, and a replica needs 3 s to take over. A gatherer that stores no tide at all takes no segments, so it sees no reports and does not stay out (`partial` seed 1603).
Seeds 815, 941 and 1336 also still fail.

**Found by** a random simulation.
