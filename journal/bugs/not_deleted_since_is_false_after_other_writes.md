# `not_deleted_since` was false for a row that nobody had deleted

**How it showed.** After 28 MB of writes to other rows, or a restart, the answer was `condition_failed`, which is final for the key.

**Cause.** Both tests of the tides since a read were false once one of those had left the replica's memory.

**Fix.** `not_deleted_since` uses the replica's list of deletes, and opens no block under the lock. Both tests search the bucket for the tides that memory lacks. If those are gone, `not_deleted_since` gets `unavailable`.

**Test.** The scenarios of `old_tides`. The planted bug is `old_tides_are_skipped`.

**Cost.** One GET for each missing tide, shared among all writes at a replica.

**Left.** `unchanged_since` of a tide from before `keep` is still false. Programs, and `revert`, read again after that answer, and the libraries would retry `unavailable` until their time is up.

**Found by** an independent test.
