# An audit log that hung stopped revocations, and raised no alert

**How it showed.** The log was a pipe that nobody read. One SIGHUP waited for ever to open it, and no later one revoked a token. Every write was refused, while `/readyz` said 200 and no failure was counted.

**Cause.** One task reloaded the files in turn. Only an error counted as a failure, and readiness did not ask the log. The log was not synced either.

**Fix.** Each file is reloaded by itself, and one that takes 5 s is reported. The log hangs if one write or sync takes 2 s: writes are then refused at once and counted, and `/readyz` fails, as it does after an error.
A replica that is not ready gets no writes, so the last failed line is tried again each second. These three timers only report; no revocation or write waits for them. Lines are synced in groups.

**Tests.** `a_write_that_cannot_be_logged_is_refused`, and the two scripts `hung_audit_log_…` in `testing/known-bugs/fixed`.

**Cost.** With `--audit-log`, a write waits for one sync of the local disk.

**Found by** an independent test of access.
