# A nearer standby was late for the handover that it had asked for

**How it showed.** In `faults` 3, nobody gathered for 2.7 s, and a strong read timed out.

**Cause.** The standby repeats its checks every 2 s, counted from their start. The second round began just as the gatherer stopped, and the standby notices no silence during one.
The new term also began the read's drain again, and each listing took 2.3 s.

**Fix.** The 2 s count from the request. That made the seal 1.2 s earlier, and the read still timed out. So the standby also does not ask during a drain, until it has been nearer for twice the usual time.
That limit is a special case for a fleet whose strong reads never pause. There a handover can still cost one a drain.

**Test.** `random_runs_break_no_promise`, by that seed.

**Cost.** A far gatherer can stay for up to 20 s longer.

**Found by** a random simulation.
