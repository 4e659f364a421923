# One value made every `group` query discard the index

**How it showed.** An indexed object had the member `$serde_json::private::RawValue`, but not first. Each group query that met it failed, and all other queries did until the index was built again.

**The cause.** A group's value has its members in order, which put that one first. `serde_json` refuses such text, and the query took that for a damaged file.

**The fix.** That member comes last. To build the value without parsing it would not have been enough, since the answer's encoder and the Rust client parse it too. No other code of the server reorders a stored value.

**The tests** are `a_value_comes_back_in_its_plain_spelling`, and `every_value_that_a_write_accepts_can_be_a_group`, which draws odd names, escapes, exponents and depths.

**The cost.** Nothing.

**Found by** an independent test of rows.
