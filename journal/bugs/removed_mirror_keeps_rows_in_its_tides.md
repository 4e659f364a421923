# A removed mirror kept rows in its tides

**How it showed.** The operator deleted what `places set` named. Rows stayed in the bucket, and the prefix was refused as a mirror.

**Cause.** The advice left out `tides/`.

**Fix.** It names the whole prefix, and no folders.

**Test.** `fixed/removed_mirror_keeps_rows_in_its_tides.py`.

**Cost.** None.

**Found by** an independent test of the operator's tools.
