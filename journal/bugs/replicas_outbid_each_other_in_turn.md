# While one place took no writes, a quorum's replicas outbid each other in turn

**How it showed.** `quorum` 274 and `quorum-takeovers` 191: with no compactor, nobody gathered for over 10 s. If a bucket's PUTs hang while its GETs work, that happened every time: six replicas needed 15 to 18 s to show a write.

**Causes.** The winner's promise waits 1.5 s for such a place, and its seal 2.5 s. Its rivals wait 1.5 s, or while it sends heartbeats.

1. The heartbeats began only 0.7 s after the promise was complete. The first that a rival read then counted from the start of the silence, and so seemed old.
2. A rival read them in its own place, which may be the one that takes no writes.
3. If the first place did not answer a promise, every rival went on as if it had won there.

**Fix.** A replica's heartbeats begin 0.7 s after it has won the first place, and count from the start of the silence. A rival reads them in a place that has the winner's promise. If a place does not answer the race, that is run in the next.

**Test.** `replicas_do_not_outbid_each_other_while_a_place_takes_no_writes`, for each place.

**Cost.** A replica that dies over 0.7 s into its takeover is waited for as a gatherer is. A process whose PUTs all hang tries three places in turn.

**What is left.** One such takeover still uses most of the 10 s, so writes can show later than that.

**Failed attempt.** Heartbeats as soon as the promise was complete came too late for the first rival: 14.7 to 17.6 s.

**Found by** a random simulation.
