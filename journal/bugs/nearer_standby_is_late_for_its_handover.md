# A nearer standby was late for the handover that it had asked for

**How it showed.** In `faults` 3, nobody gathered for 2.7 s, and a strong read timed out.

**Cause.** The standby repeats its checks every 2 s, counted from their start. The second round began just as the gatherer stopped, and the standby notices no silence during one.

**Fix.** The 2 s count from the request.

**Test.** `random_runs_break_no_promise`, by that seed.

**Cost.** None.

**Found by** a random simulation.
