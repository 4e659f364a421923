# An outage after a wrong clock delayed expiry for a day

**Found by** an independent test of the core.

**How it showed.** The gatherer's clock was two hours ahead, all processes were down for 80 s, and they restarted with right clocks. A due row went after 85 s, and not 26.

**Cause.** A new gatherer adds the lesser of what its two clocks have counted to the noted time. Its own was behind the last reading, and so counted nothing. The outage then looked like a jump.

**Fix.** Such a clock counts from the noted time.

**Test.** `an_outage_after_a_wrong_clock_is_no_jump`.

**Left.** If the outage is longer than the wrong clock's lead, rows expire late by that lead, for a day. The headers are the same as if the store's clock had followed the jump. `deadlines/outage_after_a_wrong_clock_delays_expiry.py` shows the delay.
