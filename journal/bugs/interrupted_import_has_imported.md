# An interrupted import had imported its rows, and denied it

**How it showed.** An import was killed after its swap. A second run said that nothing was imported, and `verify` failed.

**Cause.** The manifest's copy is stored after the swap, and the second run was refused before it stored that.

**Fix.** A second run stores the copy, fills the other places, and says that an earlier import is complete. It still fails, since it cannot tell whether that had the same file. No order of steps can make a killed import always import nothing, so the manual says "all rows or none".

**Test.** `fixed/interrupted_import_has_imported.py`.

**Cost.** None.

**Found by** an independent test of the operator's tools.
