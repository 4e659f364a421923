# A returning replica took old tides for new

**How it showed.** A replica returned from a pause while nobody gathered. Its answer was not stale, and lacked a write that had been saved 12 s before.

**Cause.** [An earlier fix](fresh_answer_lacks_old_write.md) counted the time between two tides' sending three times, to make up for delays. A backlog so reached the present.
A new term's first tide counted from its arrival, even in a backlog. The time that a suspended timer had missed did not count at all.

**Fix.** The time between two tides' sending counts once. An arrival makes up for a delay only if the replica was waiting for that tide, and once a later tide has acknowledged it. A suspend makes the last tide older.

**Tests.** `testing/known-bugs/fixed/returning_replica_takes_old_tides_for_new.py`, and the unit tests of `state/gathering.rs`.

**Cost.** A replica that missed a takeover, or whose clocks have shown a suspend that never happened, is stale until two timely tides have come. In an idle database that takes 2 to 3 s.

**A fast timer.** A backlog still looked new if its gatherer's timer had run fast, and nobody had gathered since. Send times now advance only as far as the store's dates in the same tides, plus the 2 s by which a date may lag (`log/src/send_clock.rs`). Only differences count, so no clock has to agree with another. The test is `fixed/fast_timer_makes_a_backlog_look_new.py`.

**Found by** an independent test of the core.
