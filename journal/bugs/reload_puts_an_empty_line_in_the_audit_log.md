# A SIGHUP put an empty line in the audit log

**How it showed.** It took a reload amid writes.

**Cause.** The check for a torn last line ran beside the writer, and took a line in progress for one.

**Fix.** The writer's thread makes the check, when it switches files.

**Tests.** `fixed/reload_puts_an_empty_line_in_the_audit_log.py`.

**Cost.** None.

**Found by** an independent test of the clients.
