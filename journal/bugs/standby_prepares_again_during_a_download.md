# A standby's preparations kept it from downloading the next tide

**How it showed.** The gatherer died while the other compactor was downloading a tide of 4 MB at 1.5 MB/s. That compactor was still at it after 8 s, and a replica took over first.

**The cause.** During the download, the reader went on reporting the silence before that tide. So the standby prepared a takeover, found the slot filled, and began again, nine times a second.
Each time it sent about 40 requests, and started to read the replicas' logs.

**The fix.** A standby prepares again only after a further probe has found the slot free.

**The test.** `a_compactor_with_a_slow_download_takes_over_before_any_replica`, which was an expected failure.

**A second delay** failed one of 200 seeds of `gatherers_that_die_during_a_long_upload_are_replaced…` by milliseconds. The tides were pipelined but not marked as steady, so the standby looked for their copies a round trip late.
It now looks at once if the last tide shows that others were in flight.

**Found by** the simulator's scenarios.
