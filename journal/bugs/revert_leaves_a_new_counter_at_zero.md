# `revert` sets a counter that did not exist to 0 (open)

**How it shows.** `engine/revert_leaves_a_new_counter_at_zero.py`.

**Cause.** No operation removes a counter. Only a delete of the whole row does.

**Why `revert` does not delete the row and write it again.** A delete overrules every write that has not seen it. A condition covers only the writes that are in a tide, so a write that another replica has just saved would be lost,
also to a field that `--field` has left out. A later `revert` would take the row for one that was erased on purpose. That is worse than the zero. A fix needs a new operation, and so a new stored format.

**Found by** a review of the documented limits, which gave each a script.
