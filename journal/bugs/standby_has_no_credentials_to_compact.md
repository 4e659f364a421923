# A standby had no credentials to compact

**How it showed.** While the source of temporary credentials was down, a standby took over and gathered, but made no snapshot in 70 s.

**Cause.** Each client of a bucket had its own cache of credentials. A standby never uses its client for compaction, so that cache was empty.

**Fix.** All clients that descend from one share the credentials of each place.

**Test.** `testing/known-bugs/fixed/standby_has_no_credentials_to_compact.py`.

**Cost.** None. The source is asked less often.

**Found by** an independent test of the stores.
