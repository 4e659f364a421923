# Counting the adaptive rules

Version two answered each overload with a rule that measures something and adapts to it. Those rules then
caused failures of their own: 429s for 9 s after a blip of 503s, and tides four times slower for three
minutes. The aim is to have at least four fewer than at `942d316`. Merging names does not count.

[The table](../docs/protocol/adaptive-rules.md) states the criterion, and describes the rules that exist now. The
criterion leaves some room for judgement, so the same names are used before and after.

## The 23 rules at `942d316`

| Area | Rules |
|---|---|
| Reading a log | 1 probe timing, 2 read window, 3 announced jitter |
| Requests | 4 hedge delay, 5 hedge budget, 6 erratic store, 7 throttled requests, 8 upload timeout |
| Connections | 9 connection budget, 10 connection limits, 11 spare connections, 12 warm-ups |
| Gaps | 13 push gap, 14 pushing in step, 15 idle fleet, 16 stretched gaps, 17 hold after a relapse |
| Admission | 18 fetch rate, 19 fetches in flight, 20 CPU shortage |
| Takeover | 21 takeover timeout, 22 grace for a large tide |
| Time | 23 the majority's clock |

The tide gap's dependence on the number of logs is left out, since that number is known and not measured.

## Since then

| Change | Count | Journal |
|---|--:|---|
| Grace for a large tide (22) has gone. The heartbeat that replaces it measures nothing. | 22 | [takeover](takeover.md) |
| The majority's clock (23) has gone, and the store's clock has come. | 22 | [clock](clock.md) |
| The hold after a relapse (17) and each replica's fetch rate (18) have gone. Fleet throttling has come, and stretched gaps (16) now follow only the CPU. | 21 | [throttling](throttling.md) |
| The adaptation of fetches in flight (19) has gone. Their limit follows from the distance alone. | 20 | [fetch limits](fetch-limits.md) |
| Pushing in step (14) has gone. | 19 | [short gaps](short-gaps.md) |
| Fleet throttling has gone. A smaller fetch rate (18) is back, and stretched gaps (16) count the reports of throttling too. | 19 | [throttling](throttling.md#each-replica-limits-itself-and-the-fleet-votes-on-the-gaps) |
| The shared start has come, since a cold start of 300 replicas collapsed without it. So the aim of 19 is missed by one. | 20 | [overload](overload.md#the-cold-start-at-full-size) |
| The freshness probe has come, since a replica's age no longer rests on probe timing. | 21 | [a fresh answer that was old](bugs/fresh_answer_is_seconds_old.md) |
| The prefetch window has come, since the time to catch up followed the number of tides. | one more | [a far replica](bugs/far_replica_replays_too_long.md) |
| Listings in a drain have come. Without them, a far gatherer's strong reads took 2 s while LIST hung. | 22 | [a strong read behind a lost segment](bugs/strong_read_misses_behind_lost_segment.md) |
| The throttled start has come, since replicas that started together spent 20 s on tides. | one more | [a throttled start](bugs/throttled_start_replays_too_many_tides.md) |
| The hedge budget and the allowance of racing PUTs have become the budget for repeats. Queueing has become the shortage, and the gatherer's note that the store is slow for all has gone. | one fewer | [one budget](one-budget.md) |

Two rules that remain have become simpler. CPU shortage (20) has one signal where it had two, and warm-ups (12)
no longer measure whether slow start matters.

## Which rules react to which

At `7dbfb9a1` there were 38 rules. Two are separate if either could be deleted while the other stays. Nothing reacts to those that this table leaves out.

| Rule | Rules that react |
|---|---|
| Probe timing | Read window |
| Read window | Spare connections, throttled requests |
| Prefetch window | Spare connections, throttled requests |
| Throttled start | Fetch rate |
| Freshness probe | Probe timing |
| Announced jitter | Probe timing |
| Hedge delay | Hedge budget, probe timing |
| Hedge budget | Spare connections |
| Erratic store | Announced jitter, spare connections |
| Racing PUTs | Announced jitter, spare connections |
| Throttled requests | Read window, fetch rate |
| Stalled uploads | Hedge budget |
| Slow downloads | Hedge budget |
| Connection budget | Spare connections, warm-ups, hedge delay |
| Late answers | Spare connections |
| Connection limits | Spare connections |
| Spare connections | Connection budget, warm-ups |
| Warm-ups | Hedge delay |
| Push gap | Probe timing |
| Idle fleet | Probe timing, takeover timeout |
| Idle logs | Probe timing |
| Stretched gaps | Probe timing, erratic store, takeover timeout, fetch rate |
| Fetch rate | Stretched gaps, probe timing |
| Fetches in flight | Spare connections, connection budget |
| Shared start | Spare connections |
| Choice of place | The limits on fetches follow the place that is read |
| Source of tides | Probe timing |
| Silent place | Where a log is read, push gap |
| Where a log is read | Probe timing |
| CPU shortage | Stretched gaps |
| Giving way | Takeover timeout, probe timing |
| A term's home | Takeover timeout |
