# Valid CSV values of several lines were refused

**How it showed.** Addresses and notes that the previous release took were called stray quotes, and could come in only as JSON Lines.

**Cause.** [The last fix](stray_quote_and_foreign_sets_are_misread.md) refused any two lines with enough cells, if one delimiter anywhere had no space after it.

**Fix.** A line counts as a row only if it has such a delimiter itself. Refusal takes two such lines, or one with no cell too many and a last line with enough cells. `--multiline` turns the check off, since no rule can tell every such value from rows.

**Test.** `an_ordinary_value_of_several_lines…` in `crates/formats`. The tests of stray quotes are unchanged.

**Cost.** Two stray quotes pass for a value if at most one line from the first to the second has enough cells and a delimiter without a space, and that line or the last is malformed. An address looks the same.

**Why no rule ends that** (so [every such value now needs the flag](stray_quotes_pass_for_one_value.md)). Under a header of two columns, the lines `1,"pipe` and `2,nail,5"` are valid CSV by RFC 4180, and are what every writer of CSV makes of that one value.
So the good file and the bad one have the same bytes, and whatever refuses one refuses the other. `1,"Sizes:` and `1,2,3"` have the same shape, and the test above requires that they are taken. The stricter rule was tried, and was this bug.

**Found by** a review of that fix.
