# `delete --prefix` stopped beside other writes

**How it showed.** It failed with "the replica's bookmark names no tide" once a tide had two keys under the prefix. So did `revert --delete-new`.

**Cause.** A bookmark from the middle of a round now has a place after its tide, and the command took both for a number.

**Fix.** It reads only the tide.

**Test.** `testing/known-bugs/fixed/delete_prefix_fails_beside_writes.py`.

**Found by** an independent test of the fixes of watches, before their release.
