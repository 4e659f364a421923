# A replica took a garbled read for a lost tide, and exited

**How it showed.** One place was destroyed, and two reads of a tide in another were damaged in transit. The replica took the tide for rolled back.

**The cause.** `download_anywhere` gave the same answer for damage as for absence.

**The fix.** Damage is an error, and the check is repeated. The twin is read too.

**The tests.** `a_tide_that_is_damaged_in_every_place_is_not_absent`.

**Cost.** None.

**Found by** the simulator (`quorum` 2060001107).
