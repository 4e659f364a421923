# A checked delete erased a conditional write that was waiting

**How it showed.** A write with `not_deleted_since` waited for its session, while a delete with `unchanged_since` was stamped at the same replica. Both were saved, and the row was gone.

**Cause.** Conditional writes skipped the check for an undecided delete, and relied on their guards. This kind has none.

**Fix.** One function gives a write's guards. Every write without any gets the check.

**Test.** `testing/known-bugs/fixed/checked_delete_erases_a_waiting_conditional_write.py`.

**Cost.** Such a write is refused with `timeout`, as a plain one is.

**Found by** an independent test of the core.
