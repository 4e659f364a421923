# A Rust `Query` sent NaN and infinity as `null`

**How it showed.** By reading the code: such a bound was sent as no bound.

**Cause.** `serde_json` turns those floats into `null`, and only writes and conditions looked for them.

**Fix.** A `Query` makes the same check, and one that has such a value fails before it is sent.

**Test.** `a_query_with_a_float_that_would_become_null_is_not_sent`.

**Cost.** `equals`, `from` and `to` need `Serialize`.

**Found by** an independent test of the clients.
