# A CSV column of telephone numbers lost its plus signs

**How it showed.** One cell such as `+1.4155551234` made the column numbers, with no note.

**Cause.** A fraction counted as proof of a number.

**Fix.** If the only fractions are of that form, and another cell is like `+4930123456`, the file is refused. Any other column of numbers with such a cell gets a note, since longitudes look the same. To read the column as text was rejected: a load's keys depend on its rows, so an interrupted `load --add` would add the other columns twice.

**Test.** `telephone_numbers_never_lose_their_plus_silently`.

**Cost.** Such a file must be edited.

**Found by** an independent test of format 5's rows.
