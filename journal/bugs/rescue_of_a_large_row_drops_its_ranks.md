# The rescue of a large row dropped its ranks

**How it showed.** After the runbook's steps, the new database had another digest, and a late update overwrote the newest value. An independent test of the tools found it.

**Cause.** `scripts/join-pages` joined the registers, counters and sets of all pages, and took everything else from the last.

**Fix.** It joins every object of a row, whatever its name.

**Test.** `fixed/rescue_of_a_large_row_drops_its_ranks.py`.

**Cost.** None.
