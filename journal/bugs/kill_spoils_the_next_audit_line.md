# A kill spoiled the next line of the audit log

**How it showed.** A replica was killed while it wrote a long line. After its restart, the next line was joined to that part, and was no valid JSON.

**Cause.** The file was taken to end with a whole line.

**Fix.** Opening the file ends a torn line. A replica that may not read its audit log cannot do that.

**Test.** `testing/known-bugs/fixed/kill_spoils_the_next_audit_line.py`.

**Found by** an independent test of the clients.
