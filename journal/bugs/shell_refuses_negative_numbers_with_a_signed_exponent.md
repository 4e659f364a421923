# The shell refused `-1e-05` as a value

**How it showed.** `set` and `query` ended with a usage error, while `-5` worked.

**Cause.** `clap` takes no number with a signed exponent for a negative number. To allow every leading hyphen would store a mistyped flag as a value.

**Fix.** If parsing fails, it is tried again with such numbers marked. That counts only if every marked word turns out to be a value.

**Test.** `a_number_with_a_signed_exponent_is_a_value_and_nothing_else`.

**Cost.** None.

**Found by** an independent test of the clients.
