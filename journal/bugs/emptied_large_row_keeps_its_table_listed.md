# A table was listed although its only row was gone

**How it showed.** A row of over 128 KiB lost its members and its counter. `/v1/tables` listed its table until a merge.

**The cause.** A split row was taken to exist if a lower bound on its size was above 0. That bound counted the removal of a counter as a counter. It also counted the members that a remove with `if_exists` in their own layer was still to take out.

**The fix.** Whether a row exists is now read from its parts.
A first attempt also corrected the stored sums. But `verify` compares them with the parts, so each program called the other's files corrupt, as an independent test showed. That was undone.
The bound still lets a read answer `too_large` early. So a row that such removals have just brought under 64 MiB can get that answer until the next merge. That is known by reading only.

**The tests** are the script of this name, and `an_emptied_row_shows_no_element`.

**The cost.** Listing a table whose first row is split fetches a part of that row. So does a scan whose next row is split.

**Found by** an independent test of rows.
