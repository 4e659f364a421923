# A read after a resumed watch could be older than the bookmark

**How it showed.** 5 of 5 screens kept a deleted row, when the query went to a replica that was a few tides behind.

**Cause.** A watch that was given a bookmark moved its session only when the caller asked for an event.

**Fix.** It moves the session as soon as a replica has accepted the bookmark. A bookmark that is rejected moves nothing.

**Test.** `test_a_resumed_watch_moves_the_session_to_its_bookmark`.

**Cost.** Such a read now waits for a replica that is behind.

**Found by** an independent test of the clients.
