# A session could go backward at a tide that `repair` had rebuilt

**How it showed.** It was suspected from the code. A test shows that a rebuilt tide can lack a write, but no run has shown a session that went backward.

**Cause.** If a tide is lost with its copy, `repair` deduces from the next tide where each log was cut. A write that the next tide overwrites fits on either side, so the rebuilt tide may lack it.
A replica that stood at the rebuilt tide would answer a session that had seen that write.

**Fix.** Such a tide is marked. A replica that stands at it answers a token that names it only after the next tide.

**Tests.** `a_rebuilt_tide_that_may_lack_an_overwritten_write_is_marked` in `crates/admin/tests/admin/repair.rs`. The scenario `a_session_that_saw_a_lost_tide_does_not_go_backward_at_the_rebuilt_one`
shows that the session is answered after the next tide. It also passes without the fix, for a reason that is not known, so no test fails if the replica ignores the mark.

**Cost.** A new extension of tides. A replica that is cut off at exactly that tide answers such sessions with `behind_session`.
