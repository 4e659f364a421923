# `revert --delete-new` erased writes that came after it began

**How it showed.** With no fault, over half of 300 writes that a far replica had saved were gone.

**Cause.** The delete's condition sees only the tides, and a delete won over every concurrent write.

**Fix.** [A checked delete takes out only what it has seen](../checked-deletes.md).

**Test.** `fixed/checked_delete_erases_another_replicas_write.py`, and the laws of `crdt`.

**Found by** an independent test.
