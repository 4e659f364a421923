# Two reverts at once corrected the counter of a large row twice

**How it showed.** A counter of 100, spoilt to 1000, ended at -800 on a row with over 1,000 differing fields. Both commands succeeded. An independent test of the tools found it.

**Cause.** Each write of such a row tested `unchanged_since` of the tide of the one before, which leaves out the rest of that tide. The other revert's bounded write could land there, since conditional writes conflict by field. The first one's increment came in its last write.

**Fix.** Only the write that follows a read may increment. The increments come first, and if they fill several writes, the row is read again before each. Every other operation is right however often it is made.

**Test.** `the_increments_of_a_large_row_are_in_its_first_write`, and `two_reverts_correct_each_of_many_counters_in_a_row_once`.

**Cost.** One more read of the row for each 1,000 differing counters after the first.
