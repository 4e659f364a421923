# A promotion after a repair stopped the database

**How it showed.** With two mirrors, a promotion within `keep` of a repair of lost tides made every process refuse: "the home has gone back in time".

**Cause.** `repair` leaves the tides that it gives up in the mirrors, and its report in the home explains them. The new home did not get the reports.

**Fix.** A move copies them before it commits.

**Test.** [The script](../../testing/known-bugs/fixed/promotion_after_a_repair_stops_the_database.py).

**Cost.** One listing while the database is stopped, and a copy of each report. Like the old home, the new one then counts only a mirror's snapshot as a sign of a rollback.

**Found by** an independent test of the places.
