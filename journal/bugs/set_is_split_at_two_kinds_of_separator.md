# A set was split at two kinds of separator

**How it showed.** `Smith, John; Doe, Jane` became four members.

**Cause.** A cell was split at each of `,`, `;` and `|`.

**Fix.** A column may use only one of them.

**Test.** [`set_is_split_at_two_kinds_of_separator.py`](../../testing/known-bugs/fixed/set_is_split_at_two_kinds_of_separator.py) and `a_column_of_sets_has_one_kind_of_separator` in `crates/formats`.

**Cost.** A column that mixes them must be corrected.

**Found by** an independent test of the operator's tools.
