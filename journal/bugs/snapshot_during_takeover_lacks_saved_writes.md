# A snapshot that was made during a takeover lacked saved writes

**How it showed.** `snapshot create` succeeded on a quorum without 10 of 11 saved rows.

**Cause.** The command read the tides and the writes after them, and then waited for a tide. A takeover cut off the last tides meanwhile. The writes were read again only if the number of the last tide had risen, and it had fallen.

**Fix.** Either decided tides cover the saved writes, or the tides and the writes are both read again.

**Test.** `testing/known-bugs/fixed/snapshot_during_takeover_lacks_saved_writes.py`.

**Cost.** One more listing of the logs if nobody gathers.

**Found by** an independent test of the engine.

**A delay that the fix caused.** Beside a slow place, `snapshot create` took 10.5 to 17.8 s, where a test allows 16. It now asks for the compactor's turn before it reads the logs, and takes 10.5 to 12.9 s. Asking after that read gave 10.8 to 17.0 s.
