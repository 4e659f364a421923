# A write that was saved after its log's seal was not seen by the next one

**How it showed.** Only by reading. A later write at the same replica, without a token, could be concurrent with it.

**Cause.** When a log ends, reads go on showing the segments that were saved by then, and the next log waits for those. A segment whose carrier was stored a moment later was answered too, but neither shown nor awaited.

**Fix.** Such a write is answered only once a tide includes it (W6d).

**Test.** The oracle checks that a write has seen what its replica has reported saved. No run has been found that fails without the fix.

**Cost.** The write is unknown if that tide takes over 2 s.

**Found by** an independent test of recorded histories.
