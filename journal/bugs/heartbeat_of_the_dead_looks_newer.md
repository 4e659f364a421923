# A dead gatherer's last heartbeat looked newer than it was

**Found by** the scenarios `gatherers_that_die_during_a_long_upload…`. In 4 of 200 runs a takeover took over 2 s.

**Cause.** It was not the announcement of a slow link, as we had guessed. In the four traces the tides were 320 ms apart, which makes the timeout 1.3 s.

- A heartbeat holds the time since the last tide was stored. The standby added that to the time of its first probe of the *next* slot, which came 0.7 s after that tide.
- It then began to prepare at most 0.2 s before its deadline, and needed up to 0.35 s.

**Fix.** A compactor counts from when it received the last tide. It prepares a third of the timeout before the deadline, and at most 0.4 s. No timeout has changed.

**Tests.** Those scenarios, which now pass 400 runs, with 1.92 s for the slowest of 2,000 takeovers. Also `a_late_first_probe_does_not_make…` in `detector/timeouts.rs`.

**Cost.** If a heartbeat is very late, a standby sends its probes in vain a little more often.
