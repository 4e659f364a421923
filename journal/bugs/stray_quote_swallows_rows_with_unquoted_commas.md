# A stray quote swallowed rows that had too many cells

**Found by** an independent test of the change that admits more values of several lines.

**How it showed.** Of 1,200 files with stray quotes, 16 were imported without some rows. All had unquoted commas too.

**Cause.** A line with more cells than the header no longer counted as a possible row.

**Fix.** Two such lines count again, and so does one whose further cells follow a comma and a space. `--multiline` admits a value that has such lines.

**Test.** `fixed/stray_quote_swallows_rows_with_unquoted_commas.py`.
