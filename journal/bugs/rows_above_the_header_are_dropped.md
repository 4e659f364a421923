# Rows above a CSV file's header were dropped

**How it showed.** After `sort -u`, up to 19 rows vanished with no word.

**Cause.** Every line above the header counted as a title.

**Fix.** One with a row's cells is refused if all are filled, or several that are not one text with commas. `Report,,` is how spreadsheets save a title, and cannot be told from a row with only a key, so a note names each line that is left out.

**Test.** [`rows_above_the_header_are_dropped.py`](../../testing/known-bugs/fixed/rows_above_the_header_are_dropped.py) and `a_line_above_the_header…` in `crates/formats`.

**Cost.** A title such as `Made by,Al,,` must be removed.

**Found by** an independent test of the operator's tools.
