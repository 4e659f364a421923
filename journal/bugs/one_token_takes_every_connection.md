# One token could take every connection, or every request

**How it showed.** One limited read token opened watches until it got 429. No other read token could then connect.

**Cause.** Connections were shared out only by role. Likewise, a limited token's writes could take all of `--max-requests`.

**Fix.** The rule for reads in flight now covers both: the last part is kept for tokens that have few.

**Tests.** `one_token_leaves_connections_for_the_readers_of_another`, and `the_writes_of_a_limited_token_leave_room_for_the_reads_and_writes_of_others`.

**Cost.** One read-only or limited token gets three quarters of the connections at most.

**Found by** an independent test of access.
