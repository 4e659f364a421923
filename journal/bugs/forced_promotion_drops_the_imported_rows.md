# A forced promotion dropped the imported rows

**How it showed.** A mirror was added, rows were imported, a replica saved more, and the home was lost. The promoted database had only the later rows, and the command called it complete.

**Cause.** An import changes the rows of tide 1 and keeps its number and term. The mirror kept that tide's empty snapshot until a compactor had copied every file, and the later tides seemed to follow it.

**Fix.** `import` fills the mirrors, or a quorum's third place, before it returns, and says so if it cannot. For a place that has missed an import all the same, also under an earlier release, the promotion looks at tide 2 (`admin/src/import/traces.rs`). It refuses if that has a retired log, or a horizon which its clocks do not explain. The horizon alone was the first attempt, and shows only for `remember`. So every import of rows now retires log 1, which shows for ever. The last place of a quorum goes through the same code. Moves, restores and other promotions take their snapshot from the home or the quorum, and so were not affected.

**Test.** `fixed/forced_promotion_drops_the_imported_rows.py`, `fixed/promotion_takes_a_mirror_that_missed_the_import.py` and `fixed/late_start_hides_that_a_mirror_missed_the_import.py`.

**Cost.** An import takes as long as the copies do, and 4 s more if a mirror does not answer.

**The doubtful cases.** If the first start came more than `remember` after an earlier release's import of plain rows, such a mirror holds exactly what it would hold without an import. So does one that has no tides.
At first the command only warned, since a refusal would lose every database that began empty and had no compactor yet. It now refuses, unless the operator adds `--began-empty`.
That is not needed if the mirror has tide 2, and its empty snapshot has a feature of the release whose imports retire log 1. `forced_promotion.rs` in the tests of `admin` has both cases.

**Found by** an independent test of the operator's tools.
