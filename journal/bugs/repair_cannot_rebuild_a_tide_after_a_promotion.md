# After a promotion, one lost tide cost all later writes

**How it showed.** Until the new home's first snapshot, `repair` could not make a tide again that was lost with its copy, and 20 of 20 later writes were lost. With no loss at all, `verify` named segments as missing. An independent test of the tools found it.

**Cause.** The promotion copied neither the cuts nor the segments that the tides after the snapshot were made of.

**Fix.** It copies both before the new home gets its manifest.

**Test.** `fixed/repair_cannot_rebuild_a_tide_after_a_promotion.py`, and `fixed/verify_names_losses_after_a_promotion.py`.

**Cost.** The database is stopped while the segments since the last snapshot are copied, 256 at a time. That was not measured for a large fleet: 30,000 segments take about 120 rounds of one GET and one PUT.
