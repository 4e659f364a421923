# A delete with `not_deleted_since` erased the next row

**How it showed.** With no fault, a row was deleted and made anew while such a delete was on its way from Sydney. It was saved, and erased the new row.

**Cause.** A write with only that test has no guard, since a delete that it has not seen overrules it. But nothing overrules a delete.

**Fix.** If the write deletes, the row's deletes guard it. Changes of the row's fields still do not, so a busy row does not hold it up.

**Test.** `fixed/delete_with_not_deleted_since_erases_the_next_row.py`.

**Cost.** A gatherer of an earlier release drops such a proposal for any write to the row, which is safe.

**Found by** an independent test of the core.
