# A table was listed although its only row was gone

**How it showed.** A row of over 128 KiB lost its members and its counter. `/v1/tables` listed its table until a merge.

**The cause.** A split row was taken to exist if a lower bound on its size was above 0. That bound counted the removal of a counter as a counter. It also counted the members that a remove with `if_exists` in their own layer was still to take out.

**The fix.** Whether a row exists is now read from its parts. The bound still lets a read answer `too_large` early, so it is corrected too. Files store the right sums. A tide's bytes must follow from its segments, so it keeps the old sums, and the reader takes all that a tide shows for a possible removal.
A file of an earlier program keeps its sums until it is merged.

**The tests** are the script of this name, and `an_emptied_row_has_no_least_size`.

**The cost.** Listing a table whose first row is split fetches a part of that row. So does a scan whose next row is split.

**Found by** an independent test of rows.
