# A checked delete erased a saved write whose body came late

**How it showed.** The head of a write with `not_deleted_since` arrived while its replica was cut off, and its body later. Both it and a checked delete of its row were saved, and the row was gone.

**Cause.** A write that arrives while the replica takes none waits for no intent, and does not hold the tidemark back. Other writes are refused for that at their stamp. A conditional one took a new past there. By reading, an expiry could overrule it too.

**Fix.** A write without a guard is stamped only if it has held the tidemark back since its arrival, in the same log.

**Test.** `fixed/checked_delete_erases_a_write_that_began_too_early.py`.

**Cost.** Such a write gets `not_ready`, and is sent again.

**Found by** an independent test of recorded histories.
