# `revert` sets a counter that did not exist to 0 (open)

**How it shows.** `engine/revert_leaves_a_new_counter_at_zero.py`.

**Cause.** No operation removes a counter. Only a delete of the whole row does.

**Why `revert` does not delete the row and write it again.** A delete overrules every write that has not seen it. A condition covers only the writes that are in a tide, so a write that another replica has just saved would be lost,
also to a field that `--field` has left out. A later `revert` would take the row for one that was erased on purpose. That is worse than the zero. A fix needs a new operation, and so a new stored format.

**Why the present operations cannot do it.** A counter exists while it has any partial sum, and only a row's tombstone takes one away (`crdt/src/counter.rs`).

| Option | What goes wrong |
|---|---|
| Hide counters at zero | Counters that are meant to be 0 vanish, and so do rows that have nothing else. |
| Delete and write again, after a strong read | A replica saves a plain write without asking anyone, so one can always come between the read and the delete's tide. |
| Leave such a row alone, and name it | The bad count stays, which is further from the earlier row than 0 is. |

**Tried** on real processes, through the API: a strong read, a delete with `unchanged_since`, and the earlier fields again. Another replica set another field of each row 0 to 190 ms after the read.
Of those 20 saved writes, 19 were gone. With the increment that `revert` uses, none was.

**Found by** a review of the documented limits, which gave each a script.
