# A limited token could fill the audit log, and so stop every write

**How it showed.** 50 writes beyond a token's limits took 52 MB of the log. A replica whose log is full refuses everybody's writes.

**Cause.** A `refused` line had every row, and neither the disk nor the queue of lines was shared out. A full queue also dropped the outcome of a saved write.

**Fix.** A large `refused` line names one operation. That alone only slows the filling, since saved writes must be logged whole. So once the disk is nearly full, each limited token may add a sixteenth of what was left, and then gets 429.
Such a token also gets half of the queue, and the outcome of an attempt is always queued. A limit on the rate was rejected: it would act on a healthy system, and still let the disk fill.

**Tests.** `testing/known-bugs/fixed/refused_writes_fill_the_audit_log.py`, `a_large_refused_write_leaves_a_short_line_that_names_a_forbidden_row`, and `one_token_cannot_fill_the_disk_and_goes_on_once_there_is_room`. No test fills a real disk.

**Cost.** The log does not have every row of a large forbidden write. While space stays short, every limited token stops at its share, which is up to 64 MiB. Each sync asks for the free space.

**Found by** an independent reading of access.
