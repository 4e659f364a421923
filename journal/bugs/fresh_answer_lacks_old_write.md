# An answer was fresh although nobody had gathered for seconds

**How it showed.** The gatherer was killed. An answer said `stale: false`, and lacked a write that had been saved 3.6 s before.

**Cause.** The age was the time since the replica had last found no newer tide, whether or not anybody made tides.

**Fix.** The reported age is at least the time by which a tide is overdue. It uses the interval of heartbeat tides, and no new timer. The tides of a new term count only once its first drain is complete.

The first version counted from a tide's arrival. An independent test of the fix showed fresh answers that lacked 4 s of writes: under load, the successor stores the dead gatherer's last tide from its copy, seconds late.
A tide now counts from its send time.

**Test.** The scenario `no_answer_is_fresh_for_long_without_a_write_that_was_saved_while_nobody_gathers`. The original script now gives 1.3 s.

**Cost.** During a takeover of over 2 s every replica is stale, so the libraries repeat those reads at other replicas. Nothing waits.

**Found by** an independent test of the engine.

## Tides without the logs

While no process could read the logs, empty tides kept every answer fresh. A tide now says how far its gatherer is behind, in an extension that earlier versions ignore (`gatherer/src/unread.rs`).
That is the time since each log was last found at its end, or since the tide of its floor was cut. A count of failed reads would have missed a backlog.

The test is the scenario `no_answer_is_fresh_for_long_without_a_write_whose_log_cannot_be_read`. It costs no request. One log that cannot be read makes every replica's answers stale.
A log that waits for `repair` does not: it has an alarm, and would keep all answers stale until an operator came.
