# `equals` was false for a value that had just been read

**How it showed.** A value was nested over 32 deep, and had an escape or `0.10`. Python and TypeScript send it back in another spelling, so their compare-and-set never succeeded.

**The cause.** Below that depth, conditions and indexes compared the text as it was written.

**The fix.** That text is first given one spelling, without recursion.

**The test** is `the_spelling_of_a_value_does_not_matter_at_any_depth`.

**The cost.** The stored entries of such values change, so each replica builds its indexes again once, after the upgrade.

**Found by** an independent test of the clients.

## Open: the clients respell numbers

Both keep a number's text only if a float would round it. So `1e-5` grows, and a long list can pass the limit of a value. TypeScript also writes `100.0` as `100`.
A JavaScript number cannot carry its text, and any other type would break the programs that compute with it. Nothing was tried for Python. `value_that_is_written_back_changes` is expected to fail.
