# Cold reads took seconds beside a mirror that answered half of them

**Found by** an independent test of [the one budget](../one-budget.md), before that was released.

**How it showed.** A mirror left half of its reads unanswered. A tenth of its region's cold reads then took 1.5 to 4.4 s, where none had taken a second.

**Cause.** A late read needed a token to go to the home, unless the mirror was silent, and each timely answer ended that silence. A read that won at the home earned no token. It also counted as a blind repeat, of which only two pass in a round trip.

**Fix.** Such a win earns tokens, as in a quorum. The repeat is not blind if the home has answered quickly since the read was first sent.

**Test.** `testing/known-bugs/fixed/half_hung_mirror_stalls_cold_reads.py`.
