# Two stray quotes passed for one value

**How it showed.** Malformed rows between two stray quotes became one cell, with no note.

**Cause.** The same bytes are a valid file, so [no rule](csv_values_of_several_lines_are_refused.md) could tell them apart.

**Fix.** Every value of several lines needs `--multiline`. The rule that guessed is deleted.

**Test.** `a_value_of_several_lines_is_taken_only_on_request` in `formats`.

**Cost.** A valid file with such values needs the flag.

**Found by** an independent test.
