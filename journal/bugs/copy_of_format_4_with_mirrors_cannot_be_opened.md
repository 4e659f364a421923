# A copy of a database of format 4 with mirrors could not be opened

**How it showed.** `places set` said to run `upgrade`, and `upgrade` said to run `places set`. An independent test of the tools found it.

**Cause.** Each refused what only the other could change.

**Fix.** `places set` accepts an earlier format in a copy, as it did for a quorum, and names the upgrade as the next step. The other order was rejected, since until then the copy's manifest names the original's mirrors.

**Test.** `test_a_copy_from_before_the_upgrade_opens` in `testing/upgrade`.

**Cost.** None.
