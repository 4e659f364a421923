# A forced promotion dropped the imported rows

**How it showed.** A mirror was added, rows were imported, a replica saved more, and the home was lost. The promoted database had only the later rows, and the command called it complete.

**Cause.** An import changes the rows of tide 1 and keeps its number and term. The mirror kept that tide's empty snapshot until a compactor had copied every file, and the later tides seemed to follow it.

**Fix.** `import` fills the mirrors, or a quorum's third place, before it returns, and says so if it cannot. For a place that has missed an import all the same, also under an earlier release, the promotion looks at tide 2 (`admin/src/import/traces.rs`). It refuses if that has a horizon which its clocks do not explain, or a backup's retired logs. The last place of a quorum goes through the same code. Moves, restores and other promotions take their snapshot from the home or the quorum, and so were not affected.

**Test.** `fixed/forced_promotion_drops_the_imported_rows.py` and `fixed/promotion_takes_a_mirror_that_missed_the_import.py`.

**Cost.** An import takes as long as the copies do, and up to a minute more if a mirror does not answer.

**Left.** If the first start came more than `remember` after an import of plain rows, such a mirror holds exactly what it would hold without an import. A refusal would lose every database that began empty and had no compactor yet. So the command then says that any imported rows are missing, before and after `--accept-loss`.

**Found by** an independent test of the operator's tools.
