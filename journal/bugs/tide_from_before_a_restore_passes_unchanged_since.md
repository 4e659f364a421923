# After an import, a delete with `unchanged_since` erased a newer write

**How it showed.** A form carried the tide 300 of the original database. The imported one was at about tide 20, so the test held whatever had been written.

**Cause.** A tide that the replica did not have yet was accepted, and no tide was later.

**Fix.** The write waits for that tide or for a drain, whichever comes first. If the tide does not exist by then, the test is false.

**Test.** `a_test_of_the_tides_sees_a_row_that_came_back_with_equal_values`, `a_replica_that_is_behind_the_read_waits_for_its_tide`, and `fixed/tide_from_before_a_restore_lets_a_delete_erase_newer_writes.py`.

**Cost.** A write without the read's session token waits until its replica has the read's tide.

**Left.** Once the new database has reached that number, the test misses the writes before it: `tools/imported_database_uses_tide_numbers_again.py`. No replica can tell the two tides apart by a number. The fix would be for `import` and `restore` to go on from a number that the original cannot reach. That was not built: `import`, the history and the takeover rules take tide 1 for the imported data, and `restore` keeps the original's numbers.

**Found by** an independent test.
