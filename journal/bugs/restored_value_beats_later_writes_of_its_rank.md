# After `restore`, a saved write lost to the restored value of its rank

**How it showed.** The store's clock had once been ahead in the original. A later `set` with the same rank was answered as saved, and never showed. An independent test of the tools found it.

**Cause.** The restored rows keep their stamps, which had era 1. The new header forgot the latest logical time, so new writes had era 0.

**Fix.** The header keeps that time. The last tide of a named snapshot is made by no gatherer and does not count its own writes, so the restore also reads that tide's stamps. That covers the snapshots that exist already. An import stores no stamps, and needed no change. A database that was restored before this fix keeps such values until a merge into the bottom run drops their stamps.

**Test.** `crates/admin/tests/admin/restore.rs`.

**Cost.** One tide of each run is decoded once more.
