# `snapshot create` succeeded although its files were lost

**How it showed.** It reported a snapshot that could not be read.

**Cause.** It pins files without touching them.

**Fix.** It checks that each has a copy. Damage within a file is still for `verify` to find.

**Test.** [`snapshot_of_lost_files_succeeds.py`](../../testing/known-bugs/fixed/snapshot_of_lost_files_succeeds.py).

**Cost.** Two HEADs for each file, or three in a quorum.

**Found by** an independent test of the operator's tools.
