# A dated key counted twice after a migration

**How it showed.** In `migration_counts_key_twice`, the rows are moved to a new database as plain JSON Lines, as the runbook says. A write
that was then sent again under its dated key counted again.

**Cause.** Plain JSON Lines have neither receipts nor a clock, so the new database accepted every key of the last hour. An incomplete backup, or one from before
format 3, can lack the receipts of keys that were dated after its clock.

**Fix.** For all three, the horizon passes the time of the import, by the later of the machine's clock and the store's. If those are more than a
minute apart, the import fails: either may be wrong. Before it publishes, an import waits until both clocks have reached the horizon, and
the database's clock begins there, so that a key made afterwards is accepted. A backup whose clock is far ahead is not waited for. It passes that clock
on, as the runbook says, and so the client libraries can write.

**What is left.** A key that was sent before the export, but dated later than the import, can count again. Rows alone cannot tell it from a new key.
A complete backup has its receipt.

**Test.** `a_dated_key_does_not_count_again_after_an_import_of_plain_rows`, in `crates/tidemark/tests/operator.rs`, and
`an_input_that_may_lack_receipts_rejects_the_keys_from_before_its_import_and_no_later_one`, in `crates/admin/tests/admin/keyed.rs`.

**Cost.** By calculation, a small import takes up to 3 s longer, plus the difference between the clocks. Dated keys from before such an import get
`key_expired` even if they never counted.

**Found by** a test.

## Plain keys (open)

[Another entry](plain_key_counts_twice_after_an_import_of_rows.md) shows the same for a key without a date. No importer can fix it. An increment under the key `a` and one under the key `b` give the same plain rows,
so the new database cannot tell whether `a` has counted. To reject every plain key for `remember` would refuse all new writes under such keys too. To add receipts to the plain output would break every program that reads it as rows. A backup has them.
