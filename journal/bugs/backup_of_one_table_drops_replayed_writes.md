# A backup of one table confirmed replayed writes to the others

**How it showed.** After the import of `export --table t --to FILE`, 20 of 20 replayed writes to another table were answered as saved, and were not there. A mistyped `--table` replaced a backup with an empty one.

**Cause.** The backup had every receipt, and a receipt does not name its rows. An incomplete backup had the same flaw.

**Fix.** The header says whether rows were left out. The receipts of such a backup are imported with a checksum that matches no write, so a repeat gets `key_reused`. Without the receipts, writes to the backup's own table would count twice. A selection that leaves out nothing gives a whole backup, and one without rows gives none. A part that the earlier release wrote cannot be recognised.

**Test.** `testing/known-bugs/fixed/backup_of_one_table_drops_replayed_writes_to_others.py`, `a_backup_that_lacks_rows_confirms_no_write_that_is_sent_again`, `a_backup_is_a_part_exactly_if_the_selection_leaves_out_a_row` and `a_selection_without_rows_replaces_no_backup`.

**Cost.** Repeats of writes that the part does have are refused too. With `--prefix` alone, the export may read the rows twice.

**Found by** an independent test of the operator's tools.
