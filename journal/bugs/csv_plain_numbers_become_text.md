# Plain numbers in a CSV file became text

**How it showed.** One `.5` or `1.25E7` made its column text, and so did `0,750` beside semicolons.

**Cause.** A number had to be valid JSON with a signed exponent, and any three digits after a comma counted as thousands.

**Fix.** A cell may lack the digits on one side of its mark, and may have any sign and exponent. `12E34`, `+49` and `3.` may be names, so they need a minus or a fraction in their column. A comma is in doubt exactly where a point would be.

**Test.** `a_column_of_numbers_is_read_as_such_or_a_note_names_the_cell` in `formats`.

**Found by** an independent test.
