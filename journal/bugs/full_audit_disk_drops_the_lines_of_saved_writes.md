# A full disk dropped the audit lines of saved writes

**How it showed.** After the disk had been full, some confirmed writes had only an `attempt`, as if the process had died.

**Cause.** The writer kept only the last line that had failed.

**Fix.** It keeps the outcome of every write that was tried, and writes those before any other line. So no further write is tried meanwhile, which bounds them.

**Test.** `outcomes_wait_for_a_file_that_takes_them`.

**Cost.** Memory for the lines of the writes that were in flight.

**Found by** an independent test of the clients.
