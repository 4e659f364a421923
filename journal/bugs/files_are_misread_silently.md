# CSV and JSON files were misread without a word

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| One stray quote turned 1,000 rows into 110. | `csv-core` takes text after a closing quote. It has no strict mode, and cannot skip a space before a quote. | A parser of our own refuses that text. A quoted cell whose lines are each a whole row is refused too, since a later `5"` closes a stray quote validly. |
| Keys kept their padding, or their quotes. | Spaces were removed after the cells were cut, and only if the header had them. | The parser skips spaces around quotes. A padded key in a file that is not padded is refused. |
| A second header, or a title, became a row. After one in another order, values were in the wrong fields. | Headers were compared as bytes. | They are compared as names, and their order is followed. One with other columns is refused. |
| A cell too many shifted the values, if the last was empty. | Empty cells at the end were ignored. | A row may have no more cells than its header. |
| `12.000` became 12. | A point was always a decimal one. | It is refused unless the file shows which it is. |
| A column changed its type after the first MiB. | Only that much was sampled. | The file is read twice. To refuse the later cell would have left no way to load the file. |
| `--counter scans` was ignored for a property `Scans`. | Nothing checked that a flag named anything. | Both that and a name that no record has are refused. |
| `Weight (kg)`, `Straße` and pandas' first column could not be imported. | Only spaces were replaced. | Any name is made into a field's, with a note. Two that collide are refused. |
| `import` refused joined files that `load` took. | Three readers each dealt with byte order marks. | They share one function. |

An independent test of the fix found valid files that the first rules refused, such as an address of two lines and the row `word,7`, and second headers that they missed.
A record with a number is now no header, text in a column of numbers suggests one, and a comma before a space suggests ordinary text.

**Tests.** `crates/formats/src/tests.rs` has each case.

**Cost.** A CSV file is parsed twice, and a compressed copy waits in `--temp`. The time was not measured. Rows that end with a delimiter are refused unless the header does too.
