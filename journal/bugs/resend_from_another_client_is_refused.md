# A write that was resent from another language got `key_reused`

**How it showed.** Python saved a write with the value 0.00005. TypeScript sent it again, and was told that it would never appear.

**Cause.** Python spells that number `5e-05`, and a receipt's checksum covered a number's text.

**Fix.** It covers the exact value of each number that has a point or an exponent. A receipt with the hash of the text still matches.
An older replica compares only that hash, so the new one is stored only once `tidemark upgrade` has switched on the feature "decimals by value".
`1` and `1.0` still differ, as the manual says. So do Python's `5.0` and TypeScript's `5`.

**Tests.** `testing/known-bugs/fixed/resend_from_another_client_is_refused.py`, and the unit tests of `request_hash.rs`.

**Cost.** One bit of the format. A keyed write with a decimal is hashed twice.

**Found by** an independent test of the clients.
