# A replica refused a write just after its strong read had succeeded

**Found by** the scenario `a_timer_that_jumps_moves_neither_the_clock_nor_a_timestamp`, once [writes waited for a check](writes_are_saved_after_a_rollback.md).

**How it showed.** Sydney's reads of tides had been slow for about 2 s. It caught up, answered a strong read, and refused the next write as not ready.

**Cause.** Only a 404 counted as a pull (W7a), and the last was over 3 s old.

**Fix.** A tide that includes an own segment was cut after that segment was sent, so it counts as a pull at that time. The age does not use this.

**Test.** That scenario, which failed on all six seeds. **Cost.** None.
