# Plain writes to one field starved the conditional writes to another

**How it showed.** Beside 20 plain writes a second to a row, conditional writes whose test was always true got `contended`. So `revert` could not correct a counter of such a row.

**Cause.** The gatherer guarded whole rows.

**Fix.** [Writes conflict by field](../busy-rows.md). `revert` corrects the counters of a busy row on condition that they have kept their values, and then puts back the rest.

**Test.** `fixed/writes_to_another_field_starve_conditions.py`, `fixed/busy_row_keeps_revert_from_its_counters.py`, and the scenario `writes_to_other_fields_make_no_write_start_again`.

**Cost.** The gatherer hashes and remembers each operation for a few seconds. A busy row's revert is two writes.

**Found by** building an application from the manual.
