# A saved write was called `key_reused` when another library encoded it

**How it showed.** A string had half of an emoji and an `é`. JavaScript sent the write, and Python sent it again with `\u00e9`.

**The cause.** Such a string is no Rust `String`, so its raw text was hashed.

**The fix.** A receipt's checksum is what it was. A repeat is also hashed in JavaScript's spelling and in Python's, and matches by any of the three.
A first attempt stored the checksum of one spelling. A replica of 3a2dad47 then called the identical request `key_reused`, as an independent test showed.

**The test** is `escapes_beside_half_of_a_surrogate_pair_change_nothing_and_earlier_receipts_match`.

**The cost.** Two more hashes, only for such a write. If the first attempt had a third spelling, such as escapes in capitals, a repeat must still have the same.

**Found by** an independent test of rows.
