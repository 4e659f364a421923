# A start missed a promoted mirror that had lost its manifest

**How it showed.** A replica started on the home that was given up, and saved writes there.

**Cause.** A place without a manifest was taken for an emptied mirror. So it was by the undo of a promotion.

**Fix.** Both then look for a copy of another database's manifest (`Root::or_foreign_copy`).

**Test.** `fixed/start_misses_a_promoted_mirror_without_a_manifest.py`.

**Cost.** A few listings, only of a place that has no manifest.

**Found by** an independent test of `repair`.
