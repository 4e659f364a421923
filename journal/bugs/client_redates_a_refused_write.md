# A library's retry brought a deleted row back

**How it showed.** A replica was cut off for 6 s during a call of `write`. The row was deleted 4 s into the call, and existed again afterwards.

**Cause.** All three libraries, and so the shell, made a new key for each refused attempt, and dated it by the present.

**Fix.** Every key of a call has the moment at which the call began. That is kept by the monotonic clock until a replica has told the time, and from then on by the replicas' clock, so that a sleep is counted. It is worked out again only if a replica rejects the date, so a wrong clock still costs no write. A key that is 2 s old names no home.

**Test.** `test_every_attempt_has_the_date_of_its_call`, with each library, and `fixed/client_redates_a_refused_write_and_revives_a_row.py`.

**Cost.** A retry after 1 to 2 s takes no fast path. So it waits for a tide, and for a takeover.

**Left.** The libraries of earlier releases still date each refused attempt anew.

**Found by** an independent test of recorded histories.
