# A bookmark with a space moved a session back

**How it showed.** After a watch was resumed from such a bookmark, the Rust client's session lacked its own write.

**Cause.** HTTP dropped the space. The client took the repeated token for a new one, which covers the session's.

**Fix.** It refuses a token or bookmark with spaces around it, as the other clients do.

**Test.** `testing/known-bugs/fixed/padded_bookmark_moves_the_session_back.py`.

**Found by** an independent test of the fixes of watches, before their release.
