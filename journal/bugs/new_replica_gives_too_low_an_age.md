# A replica that had just started gave too low an age

**Found by** seed 8 of the random runs `quorum-losses`.

**How it showed.** A replica was three tides behind when it first answered. It said 25 ms, and the next tide had been stored for 332 ms.

**Cause.** London had missed twelve tides, Sydney had forgotten them without a trace, and US-East took 1.5 s to answer. The reader took the 404s of the first two for an absence, since the third was silent.
So it believed that a slot had been free 16 s after its tide was stored. The bound on each later tide's time was carried forward from there. Slow uploads and the bound's own arithmetic were suspected first, and are innocent.

**Fix.** An absence that leaves out a place which is not down is provisional (rule Q25a). It counts only while the reader is at that slot, and only if both places have the tide before. It enters the bound once both have got the slot's own tide.

| Option | Why not |
|---|---|
| Wait for the slow place | While nobody writes, one slow bucket would make every answer stale, and so would the first 2.5 s of each outage. |
| Withdraw an absence when the slow place shows the tide | A place whose requests are delayed shows nearly every tide, and most probes do not ask a silent place. |

A first version saw a tide's holders only in probes of several places, and dropped an absence that came before the tide ahead of it. Idle replicas beside a silent place were then stale, which two scenarios caught.

**Tests.** `tides_that_only_a_slow_place_has_do_not_lower_the_age_of_answers`, and `an_absence_without_a_slow_place_lapses_with_the_next_tide_unless_it_is_upheld` in `log`. Seed 8 is an ordinary seed again.

**Cost.** No request. A reader that starts beside a silent place confirms its first time only with the next tide, or once that place is down. So `status` can take up to 2.5 s longer.
