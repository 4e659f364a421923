# Plain writes waited for a long takeover

**How it showed.** In a quorum, a standby died just after its seal. After 6 s, writes without a key got no answer, and then `bucket_unreachable`.

**Cause.** Rule L7 holds back answers once the replica has not pulled for 6 s. It counted only pulls that prove the next tide absent, and none does while a seal is undecided.

**Fix.** An undecided pull counts too, as it does for taking writes, if there has been no gap of 6 s since the last proof. After such a gap the log may have ended, so only a proof counts.

**Tests.** `testing/known-bugs/fixed/plain_writes_wait_for_a_long_takeover.py`, and `undecided_pulls_count_as_following_only_while_they_have_no_gap`.

**Cost.** None. A replica that is itself paused for 6 s during such a takeover still waits for its end.

**Found by** an independent test of the core.
