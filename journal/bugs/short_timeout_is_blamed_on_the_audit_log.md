# A write's short timeout was blamed on the audit log

**How it showed.** A write whose `timeout_ms` ended during a healthy sync got `not_ready`, so its client moved all its sessions.

**Cause.** Every failure to log an attempt gave the same refusal.

**Fix.** Unless the file fails or hangs, such a write gets `timeout`.

**Test.** `testing/known-bugs/fixed/short_timeout_is_blamed_on_the_audit_log.py`.

**Cost.** None.

**Found by** an independent test of the clients.
