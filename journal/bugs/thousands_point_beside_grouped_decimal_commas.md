# `1.250` was a fraction beside `1.234,50`

**How it showed.** 1250 kg were imported as 1.25.

**Cause.** Only a column whose cells were all plain numbers could show that the file has decimal commas.

**Fix.** Any one cell shows it, also with separators of thousands or a short unit.

**Test.** [`thousands_point_beside_grouped_decimal_commas.py`](../../testing/known-bugs/fixed/thousands_point_beside_grouped_decimal_commas.py) and `one_number_with_a_decimal_comma…` in `crates/formats`.

**Cost.** A text such as `1,2` now refuses a file in which another column has only fractions like `1.250`.

**Found by** an independent test of the operator's tools.
