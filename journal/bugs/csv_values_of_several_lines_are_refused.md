# Valid CSV values of several lines were refused

**How it showed.** Addresses and notes that the previous release took were called stray quotes, and could come in only as JSON Lines.

**Cause.** [The last fix](stray_quote_and_foreign_sets_are_misread.md) refused any two lines with enough cells, if one delimiter anywhere had no space after it.

**Fix.** A line counts as a row only if it has such a delimiter itself. Refusal takes two such lines, or one with no cell too many and a last line with enough cells. `--multiline` turns the check off, since no rule can tell every such value from rows.

**Test.** `an_ordinary_value_of_several_lines…` in `crates/formats`. The tests of stray quotes are unchanged.

**Cost.** Two stray quotes pass for a value if at most one line from the first to the second has enough cells and a delimiter without a space, and that line or the last is malformed. An address looks the same.

**Found by** a review of that fix.
