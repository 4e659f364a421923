# A compactor took its pause for a failure

**How it showed.** A gathering compactor was paused and replaced. When its successor died, nobody gathered for 4 s.

**The cause.** A PUT that had timed out in the pause was excused only until the next tide counted as stored. An answer that had waited in a socket did that at once, so the compactor stayed out.

**The fix.** A PUT that began before the pause never counts as refused when the term ends.

**The tests.** `a_put_that_times_out_in_a_pause_is_no_failure…`, and `testing/known-bugs/fixed/thawed_compactor_stays_out.py`, in which each takeover now takes 1 s.

**Found by** an independent test of the deadlines.
