# A delete with `unchanged_since` erased a saved write with `if_exists`

**How it showed.** With no fault, one replica saved the delete, and another a write with `if_exists` to the same row. Both got 200, and the row was gone.

**Cause.** Only a delete with `pull=strong` waited until every replica knew of it.

**Fix.** [Every such delete waits](../checked-deletes.md#every-such-delete-has-an-intent).

**Test.** `fixed/checked_delete_overrules_a_write_with_if_exists.py`, and the scenarios of `checked_deletes`.

**Found by** an independent test.
