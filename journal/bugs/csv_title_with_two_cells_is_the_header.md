# A CSV title was taken for the header, and stray quotes joined rows

**How it showed.** With `Sorted by,id` above two columns, the real header became a row, and the wrong column the key. Rows between two stray quotes became one cell if any of them had `, `.

**Cause.** A second header was noticed only by two known names, or the key's own column. One `, ` made a whole quoted cell count as ordinary text.

**Fix.** Both are refused with their line (`formats/src/table.rs`). An early record that names the key is doubtful if the header may be a title. A cell is ordinary text only if a space follows each of its delimiters, and its row is not padded.

**Test.** `a_title_that_names_the_key_is_not_taken_for_the_header` and `stray_quotes_are_refused_also_around_rows_with_a_space_after_a_comma` in `formats`.

**Cost.** A file whose first row has the key's name by chance, as `ID` for Idaho, may need quotes around that cell. The message says so.

**Found by** an independent test of the operator's tools.
