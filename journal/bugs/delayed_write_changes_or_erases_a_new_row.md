# A late write changed or erased a row that was made anew

**How it showed.** A row was deleted and written again. A late write with `if_exists` then changed the new row, and a late delete erased it.

**Cause.** The check of delayed writes left out the rows that a write requires or deletes, since it cannot bring those back.

**Fix.** It covers every row that the write names. A late delete first waits for a drain: its replica may lack both the delete and the new row, and nothing would overrule it.

**Test.** `a_late_update_or_delete_leaves_a_new_row_alone`. The planted bugs are `delay_spares_deletes`, `delay_spares_if_exists` and `late_delete_does_not_catch_up`.

**Cost.** A late delete takes as long as a strong read. It gets `row_deleted` if someone else has deleted the row meanwhile, even if no new row exists, since one may be on its way.

**Found by** an independent test of recorded histories.
