# A session went backward after a sum that was too large

**How it showed.** The 413 showed that a row exists. The session's next sum, at another replica, lacked that row.

**Cause.** The query's errors did not pass the place that adds a session token.

**Fix.** All of a query's errors pass it.

**Test.** `testing/known-bugs/fixed/sum_that_is_too_large_has_no_session.py`.

**Cost.** None.

**Found by** an independent test of the clients.
