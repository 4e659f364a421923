# A saved write was called `key_reused` when another library encoded it

**How it showed.** A string had half of an emoji and an `é`. JavaScript sent the write, and Python sent it again with `\u00e9`.

**The cause.** Such a string is no Rust `String`, so its raw text was hashed.

**The fix.** It is hashed in the one spelling that an index gives it. That is JavaScript's, so most checksums are unchanged. A receipt also matches by the raw text, as earlier ones need.

**The test** is `escapes_beside_half_of_a_surrogate_pair_change_nothing_and_earlier_receipts_match`.

**The cost.** A replica of 3a2dad47 does not recognize a new receipt of such a string in another spelling than JavaScript's. Other writes are hashed no more often than before.

**Found by** an independent test of rows.
