# `expire` was refused after a clock had been corrected

**How it showed.** A replica's clock had been ahead, and was set back. With every clock right, `expire` was then refused, or 10 s late, at new replicas, and for 20 s after that replica stopped.

**Cause.** The new aging of readings took the store's uptime less a reading's for the reading's age. A clock that was set back has counted less uptime for good.

**Fix.** A reading is dated by the header in which it first appears, also that of an ended log. In a replica's first header, one that a right clock could have given counts as new.

**Left.** A replica that starts while such a log is silent or has just ended can still refuse `expire`, until that reading stops counting. A new replica does not age a paused clock's reading that happens to be within 12 s of the store's time.

**Test.** `fixed/corrected_clock_gets_expire_refused.py`.

**Found by** an independent test of the fix.
