# The audit log left out probes

**How it showed.** It had no line for a write with a wrong or read-only token, and never named a forbidden row that was only in `if` or `if_exists`.

**Cause.** A record began only once a write was parsed, and had only its operations.

**Fix.** A denied write gets a line without rows. Anyone can send those, and a full disk stops all writes, so each token gets one line a second, as do all strangers together. The next line counts those that were left out. A tested row is named if it is beyond the token's limits.

**Test.** `it_has_the_writes_that_no_token_allowed`.

**Cost.** Strangers can add about 15 MB a day to the log, and a sixteenth of what is left once its disk is nearly full.

**Found by** an independent test of access.
