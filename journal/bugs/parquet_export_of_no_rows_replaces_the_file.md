# A Parquet export of a mistyped table replaced the good file

**How it showed.** It succeeded with no rows, where an export of JSON Lines fails. An independent test of the tools found it.

**Cause.** Only the writer of backups checked that the selection matches a row.

**Fix.** The writer of Parquet makes the same check before the file appears.

**Test.** `fixed/parquet_export_of_no_rows_replaces_the_file.py`.

**Cost.** None.
