# A server started on the old home while the promoted mirror was silent or denied access

**How it showed.** After a forced promotion, a replica with the old `--bucket` saved writes that the new database never got. After a 403 it did so for good.

**Cause.** A start took a mirror that did not answer for one with no objection.

**Fix.** [Every mirror must answer, and the new compactors close the old home](../silent-mirrors.md).

**Tests.** `fixed/start_misses_a_silent_promoted_mirror.py`, and `forced_promotion.rs` in the tests of `admin`.

**Found by** an independent test.
