# A mirror that was lost during a promotion stopped the database for good

**How it showed.** Every command refused, although the old home was whole.

**Cause.** The command needed the mirror's manifest, and nothing took a final manifest back. It also took any manifest in the mirror for its own, so it reported success after a rival's forced promotion.

**Fix.** The move is a two-phase commit in the final manifest (rule M13). It is finished from the old home alone, or undone by promoting that.

**Tests.** [The script](../../testing/known-bugs/fixed/mirror_lost_during_promotion_stops_the_database.py), and `crates/admin/tests/admin/interrupted_promotion.rs`, which stops the command after each step.

**Cost.** A few more round trips to the old home while the database is stopped.

**Found by** an independent test of the engine.
