# `query --from 2000` took in all text, with no warning

**How it showed.** On postcodes that were stored as text, it printed "1000" too.

**Cause.** The check for text covered the values and `--to`, but not `--from`. Every string sorts above every number.

**Fix.** If the range takes in any string, the command warns. If it has no number, the command fails.

**Test.** `testing/known-bugs/fixed/shell_query_from_a_number_takes_all_text_silently.py`.

**Cost.** One or two more queries of one row.

**Found by** an independent test of the clients.
