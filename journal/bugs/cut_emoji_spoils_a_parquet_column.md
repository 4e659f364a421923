# One text with half an emoji made a Parquet export unreadable

**How it showed.** One of 100 strings ended with half of a surrogate pair. The export succeeded, and DuckDB read no row.

**Cause.** Such a string made its column JSON, and DuckDB does not take it as JSON either.

**Fix.** Parquet has only UTF-8, which cannot hold the value, so the export fails and names the row and the field. To replace the half would change a value, which the manual rules out.

**Test.** `a_text_that_was_cut_within_an_emoji_is_found_at_any_depth`.

**Found by** an independent test of the operator's tools.
