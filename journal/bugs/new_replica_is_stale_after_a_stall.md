# A replica that started while the tides stalled marked healthy answers `stale`

**Found by** the scenario `a_replica_that_starts_while_the_tides_stall_stays_up_to_date`, once [the gap could be 640 ms](throttled_return_is_late.md).

**How it showed.** Over 3 s after the stall, London had an age of 1.0 to 1.36 s, in 15 of 400 seeds.

**Cause.** A trace of every request showed that London fetched tides up to 700 ms after they were stored. Its first samples of their delay were of the stalled tides.
The median needs several later tides to correct that, which takes seconds at long gaps. The stall had also raised the announced jitter to 120 ms. The long gap alone leaves London fresh.

**Fix.** While a reader has under 32 samples, it asks for no tide later than it has found any. That applies only if a probe ahead has found it behind,
the gap is 150 ms or more, and the store neither throttles nor queues its requests. There is no new timer, and backpressure is unchanged.

| Option | Stale seeds of 400 |
|---|--:|
| None | 15 |
| Ask at most 100 ms after the median's lower bound | 7 |
| Ask at the earliest of eight hits, plus the jitter | 8 |
| The same without the jitter | 0 |
| That, only from a gap of 200 ms | 1 |
| That from 150 ms, only while there are under 32 samples (chosen) | 1 |

Without the last limit, a reader would go on asking at about the median, where half of its GETs miss.
To end the long gap after 3 s was tried earlier. It made `running_processes_stop_after_a_rollback_while_the_fleet_is_slowed` fail.

**Test.** That scenario, whose seeds 3, 4 and 39 failed.

**Cost.** A few more GETs can miss, during at most 32 tides of a new estimate.

**Still open.** 3 of 1,000 seeds have an age of 1.0 to 1.17 s: 374, 586 and 771. In two the gap had just fallen to 80 ms. In one the reader was still half a second late.
`a_replica_that_starts_during_a_stall_is_never_stale` is the expected failure.
