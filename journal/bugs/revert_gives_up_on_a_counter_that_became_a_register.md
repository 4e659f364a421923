# `revert` called a row busy whose counter had become a register

**How it showed.** A deploy replaced a counter with a register of the same name, and another field was written all the time. `revert` failed with "their counters keep changing". An independent test found it.

**Cause.** On a busy row each counter is pinned by two bounds. Both are false if the row has only a register of that name.

**Fix.** Such a counter is removed and made again in one write, which needs no bound. Two of those writes conflict, so the second removes the first one's increment. To remove the register first would not help if it stays, or is still being written.

**Test.** `fixed/revert_gives_up_on_a_counter_that_became_a_register.py`.

**Cost.** `changes` shows `unset_counter` and the whole value for such a counter.
