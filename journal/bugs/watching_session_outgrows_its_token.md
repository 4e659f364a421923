# The token of a session that only watched grew without end

**How it showed.** After about 400 replicas, or restarts of them, it had 16 KiB and the libraries rejected it.

**Cause.** A watch added its token to the session, and never replaced one. A client cannot tell from two tokens whether the tide of one has the segment of the other.

**Fix.** A replica begins a watch only once it has all that the request's token and bookmark name. So any token that it makes covers both, and now replaces them, in all three libraries.
A resumed stream first repeats the bookmark's own token, which replaces nothing. The rule holds for replicas of the last release too.

**Tests.** `fixed/watching_session_outgrows_its_token.py`, `test_the_token_of_a_session_that_only_watches_does_not_grow` and `test_an_old_bookmark_does_not_move_the_session_back`.

**Cost.** None.

**Found by** an independent test of the clients.
