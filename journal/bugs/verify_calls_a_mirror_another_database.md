# `verify` called a former mirror another database

**How it showed.** After an interrupted `places quorum`, `verify` and `repair` failed with "a place holds another database", or said that it did not answer.

**Cause.** Any manifest of a mirror counted as foreign.

**Fix.** This database's counts as not yet published, as it does for the servers.

**Test.** [`verify_calls_a_mirror_another_database.py`](../../testing/known-bugs/fixed/verify_calls_a_mirror_another_database.py).

**Cost.** None.

**Found by** an independent test of the operator's tools.
