# `revert` skipped a row that was deleted before its snapshot

**How it showed.** A row was deleted and written again while nobody gathered, and a snapshot was made. `revert` later left a bad value in it, as "deleted since".

**Cause.** The snapshot had the delete ahead of the tides, and every tombstone in a later tide counted.

**Fix.** A delete counts only if the version's vector lacks its segment. A proposal always counts, since only its tide saves it.

**Test.** `fixed/revert_skips_a_row_deleted_before_the_snapshot.py`.

**Cost.** None.

**Found by** an independent test of the operator's tools.
