# Running processes went on after a rollback of 2 s

**How it showed.** In `testing/promises/run.py --mix rollback --seed 3204`. The compactors and the near replicas raised alarms, but still ran 40 s later. That breaks O9.

**Causes.** The gatherer goes on behind the tides that the rollback has taken, so they are a short hole.

1. A process that found the hole took it for lost tides, because later tides show that they were stored. It raised an alarm, and the next snapshot passed the hole.
2. A reader looked again at only one tide in 3 s, and could step over the hole.

**Fix.** A hole is a rollback if a segment and its carrier that were gathered from there on are gone too. That is checked by readers, and by a compactor before it publishes. Tides that are lost with their copies
still stop nobody. While tides gather segments, a reader now looks again at one for each half second.

**Tests.** `running_processes_stop_after_a_short_rollback`, `running_processes_stop_after_a_rollback_of_one_write_in_a_quiet_database`, and for the other side `tides_that_are_lost_with_their_copies_are_not_taken_for_a_rollback`.

**Cost.** Up to two HEADs a second from each process, in place of one in 3 s, unless the store throttles. At a hole, up to 384 more.
A short rollback now takes effect as a long one does: the writes since the backup are gone, and the replicas name their rows. Before, the compactor's memory could bring them back.
The same holds if a store loses those four objects in any other way before a snapshot has them, since the bucket then looks the same.

**Left then.** A rollback of under 0.8 s can fall between two samples, and so can one of under 30 s while the store throttles. To see every one, each replica would have to ask for every tide twice.
A compactor checks every tide, so it may then stop alone. Only the first 24 slots of the 16 busiest logs are probed.

A rollback can also come between a compactor's check and its swap, about a tenth of a second in each `snapshot-every`. If the backup has the same manifest, the swap succeeds, and the new snapshot covers the missing segments.
What is left looks like the loss of a file and its twin. There is an alarm, but nobody stops, since after such a loss a running replica may hold the only copy of those rows.
One seed of the quiet scenario met this by chance. That scenario now begins after a snapshot, and `running_processes_stop_after_a_short_rollback_that_a_swap_of_the_manifest_overtakes` shows the case as an expected failure.

**Found by** the check of the promises.

## A very short rollback, and one of a throttled store

**Found by** a review of the documented limits. [The swap](swap_hides_a_rollback.md) and [the writes that are saved afterwards](writes_are_saved_after_a_rollback.md) have their own entries.

**Fix.** With up to eight logs, a reader looks again at every tide that has gathered segments. A throttled reader samples as a large fleet does, and no longer once in 30 s.

**Tests.** `fixed/rollback_of_a_throttled_store_is_missed.py`, `running_processes_stop_after_a_rollback_while_the_fleet_is_slowed` and `…_that_comes_as_soon_as_a_write_is_gathered`.

**Cost.** Up to 20 HEADs a second from each process of a small fleet, and up to two from each throttled one.

**Failed attempts.** The first sampled every tide on a throttled store too, and examined a missing one at the pace of periodic checks. One replica had not stopped after 10 s.
It also took its samples from a `watch` channel, which can skip tides, and wakes several waiters in an order that the simulator cannot replay.

**Left then.** A rollback could still fall between two samples of a large or throttled fleet. [The gatherer now checks every tide](../one-rollback-check.md). `all_of_a_large_fleet_stops_after_a_rollback…` then [still failed in one run](gatherer_stops_without_its_signal.md).
