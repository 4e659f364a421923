# No write with `if_exists` was saved while a checked delete was retried

**How it showed.** 0 of 119 attempts were saved. Each got `timeout` within 2 s.

**Cause.** A write waits for the intents from before its arrival, and is refused for a later one. The segment that ended one intent brought the next.

**Fix.** A delete first waits until the earlier intents for its rows have ended (W11d). This is only for fairness, so it gives up after the 2 s that a replica has to answer an intent. The first form also waited while a log had not answered the earlier intent. That left a second attempt no time to have a dead replica sealed, as a scenario showed.

**Test.** `fixed/retried_delete_shuts_out_writes_with_if_exists.py`.

**Cost.** A checked delete that follows a refused one at once waits for about one more tide.

**Left.** A single write can still get `timeout` early, if an intent comes between its arrival and its stamp.

**Found by** an independent test of what the core does with rows.
