# A takeover was reported as contention

**How it showed.** The gatherer was killed during 120 conditional writes, each to a row of its own. 16 got `contended`, "the rows kept changing".

**Cause.** A new gatherer drops every proposal from before its term. A write with too little time for another try blamed its rows for any dropped proposal.

**Fix.** The answer is `contended` only if a tide has changed a guard since the last try, and the term is still that of the write's arrival. Otherwise it is `timeout`. Both are refusals.

**Test.** The scenario `a_takeover_is_not_reported_as_contention`.

**Cost.** A busy row gets `timeout` too if a takeover comes during the write, or if the tides that changed it have left the replica's memory.

**Found by** an independent test of the core.
