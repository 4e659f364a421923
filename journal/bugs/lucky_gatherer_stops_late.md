# A gatherer that alone got 503s stopped late, and left a gap

**How it showed.** 80% of an idle gatherer's PUTs of tides got a 503. Over 10 s later the tides stopped for 3.3 s, and a strong read timed out.

**The cause.** Retries got each tide through for a while. The gatherer stopped only when one was held up, and with no other compactor the replicas then waited for their whole timeout.

**The fix.** A gatherer offers its place if a quarter of its writes are throttled, and the replicas have had time to report the same and have not.

**The test.** `strong_reads_are_in_time_ten_seconds_after_a_gatherer_began_to_get_503s` failed one of 40 seeds. Now 200 pass.

**The cost.** If no standby can accept, the offers delay the tides by a second each.

**Found by** the simulator's scenarios.

## It could still stay for 15 s

The same test failed 7 of 1,000 seeds. The gatherer gives the replicas 4 s to report 503s too, and began to count anew after 2 s without one.
An idle gatherer stores one tide a second, so one lucky PUT did that. The pause after an offer could do it too, before any replica had accepted.

**The fix.** Such a gap only stops the count, unless it lasts 2.5 s longer (`OFFER_AFTER`). The offers also go on for that long. Now 1,000 seeds pass.

**The cost.** If no standby accepts, there are up to three more offers after the 503s have ended.
