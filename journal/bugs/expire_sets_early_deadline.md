# `expire` set an early deadline although one clock was right

**How it showed.** The store and a replica were two hours behind from the start, and the compactor was right. A row that was to last an hour went 22 s later, when the clocks were corrected.

**Cause.** The replica compared itself only with the store and with its own past.

**Fix.** `expire` counts from the latest of all clocks that count, and is refused if that is 15 s after the replica's or the store's. The rule about clocks that were set back is deleted.

| Other option | Why not |
|---|---|
| Always count from the latest clock | One machine that is a year ahead would silently keep rows for a year. |
| Follow the majority | The promise is that one right clock is enough. |
| Hold expiry back after the clocks are corrected | The row does not say by which clock its deadline was set, so every deadline would be late for good. |

**Test.** The scenario `a_duration_is_refused_while_only_one_machine_has_ever_been_right`.

**Cost.** One machine that is 15 s ahead now stops `expire` at every replica, until it is corrected or its clock no longer counts. Setting `_expires` itself still works. One that is less far ahead lengthens rows' lives by its lead.

**Found by** the design of [the clocks](../no-clock.md), which accepted it, and shown by an independent test of the engine.

## The age of a reading

An independent test of that fix had only an idle replica right, and all else 14 s behind. Deadlines were up to 10 s early, since a reading was taken for the present time. A paused replica's can be 80 s old.

A replica now adds the time that has surely passed (`state/other_clocks.rs`). Its own clocks count an outage, and the uptime counts the time before it got the reading. The sum is a lower bound, so with right clocks it changes nothing.
If it is after the replica's own time, 3 s are added for rounding and travel. An upper bound for every reading would have made all deadlines late. So a lead of under about 2 s can still go unnoticed. A script showed that with 0.5 s. A lead of 1.5 s went unnoticed in 6 of 22 runs.

The tests are that file's, and the script `expire_is_early_by_the_age_of_a_reading`. Each replica now decodes one header's owners a second.

## A small lead

The 3 s are now always added. The script's deadlines had been up to 0.5 s early. Every row with `expire` lives 3 s longer, which is less than the 10 s by which an idle replica's clock delays it anyway.

With that, a replica that had just started was still 1 s early beside an idle one that led by 8 s. It dates that reading by the uptime, less 2 s for rounding, which used up most of the margin. Those 2 s now count only for the refusal.
A first guess was wrong for that script, but is a fault too: a replica took an old reading near the store's time for a new one. It now believes that clock's own count of the uptime, for up to 12 s.
Beside a clock that was once set back, its deadlines can so be 12 s later for its first 20 s.

The tests are `fixed/expire_is_early_by_a_small_lead.py`, `fixed/expire_is_early_at_a_new_replica.py` and `the_first_reading_of_a_clock_that_leads_by_seconds_has_its_age`.
