# `places set` on a copy offered the original's mirrors for deletion

**How it showed.** It said that their `manifest` and `snapshots/` can be deleted, although the original was using them.

**Cause.** A copy's list names the original's mirrors, so they were reported as removed.

**Fix.** On a copy, the command says to leave them as they are.

**Test.** [The script](../../testing/known-bugs/fixed/copy_is_told_to_delete_the_originals_mirrors.py).

**Cost.** None.

**Found by** an independent test of the places.
