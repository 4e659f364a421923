# An interrupted promotion kept erased rows in the mirror

**How it showed.** The twins that the command had stored were never deleted.

**Cause.** The mirror's listing left twins out.

**Fix.** They are swept by the same rules as their files.

**Tests.** [The script](../../testing/known-bugs/fixed/interrupted_promotion_keeps_erased_rows_in_the_mirror.py).

**Cost.** None.

**Found by** an independent test of the operator's tools.
