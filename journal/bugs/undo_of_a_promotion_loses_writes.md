# Undoing a promotion lost writes, and said that nothing was lost

**How it showed.** A promotion was interrupted, and then finished by force or by the previous release. The new home saved writes. `places promote` of the old home revived that without them, and advised emptying the only bucket that had them.

**Cause.** The undo took a frozen final manifest for proof that no new home exists. Neither of those two ways commits it.

**Fix.** The undo first reads every mirror. It refuses if one shows the finished move, and needs `--accept-loss` if one holds another database. It says that nothing is lost only if the abandoned place answers as a mirror. At first it only warned if a mirror was silent. Now that needs `--accept-loss` too (`fixed/undo_misses_a_silent_promoted_mirror.py`).

**Tests.** `crates/admin/tests/admin/interrupted_promotion.rs`.

**Cost.** One read of each mirror. A silent one delays the undo until the read times out.

**Found by** an independent test of the places.
