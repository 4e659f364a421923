# A property test of the tides' encoding failed now and then

**How it showed.** `values_that_are_not_rows_round_trip` failed in about one run of thirty. With
`PROPTEST_CASES=3000000` it failed after 8,175 cases, and shrank to the value `[1, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0]`. It has no script.

**The cause** was in the test, and the encoder is right. Those bytes decode as a row with a tombstone and a set that has no
member. The bytes made the round trip. But a block also flags each row that has a tombstone and *no field*, so that a scan
can skip it, and the test expected the flag on each row with no *element*. The two differ only for an empty set, which no writer
stores. Without the flag a scan decodes the row, so its answer would be right even then.

**The fix.** For any bytes, the test expects the flag exactly when the row equals one that has its tombstone and no fields.

**The tests.** `a_tombstone_beside_a_set_without_members_round_trips` has the shrunk case. No seed is pinned.

**Changed tests.** The expectation is still an equality, for every entry. For rows that writers make, the old expectation is kept
as well, in `gathered_rows_are_cut_into_cells_and_round_trip`.

**The cost.** None.

**A second reader** agrees that the test is as strict as before. The new expectation does not use the encoder's
own rule.

**Found by** CI.
