# A CSV file's first row was taken for a header

**How it showed.** A file was refused if its first row had the key's name, as the provider `email`. The message said to remove the real header.

**Cause.** Nearly any header counted as a possible title.

**Fix.** Line 1 is in doubt only if it ends as `Sorted by,id` does, or the next line looks like a header. Otherwise a note names that line. `--header-line` decides either case, and the message offers both readings.

**Test.** `a_first_row_may_have_the_name_of_the_key` and `a_flag_says_which_line_is_the_header` in `formats`.

**Found by** an independent test.
