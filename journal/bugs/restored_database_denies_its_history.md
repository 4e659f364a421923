# A restored database denied its first moments

**How it showed.** A time after the restore was "before the history".

**Cause.** A time was looked up by pins or by tides, and such a database has neither yet.

**Fix.** Until the first pin is made, the manifest stands for it.

**Test.** [`restored_database_denies_its_history.py`](../../testing/known-bugs/fixed/restored_database_denies_its_history.py).

**Cost.** None.

**Found by** an independent test of the operator's tools.
