# `unchanged_since` was false for a row that had not changed

**How it showed.** A program wrote a row, read it, and deleted it with `unchanged_since` of that read's tide. Ten of ten deletes were refused.

**Cause.** A read shows its replica's saved writes before a tide has them. The number of the tide leaves those out.

**Fix.** Both tests take the read's whole `version`. In Python, `version.tide` carries the rest with it. [The design](../one-check-of-a-write.md#what-a-read-has-shown) says why the session token cannot stand in for it.

**Test.** `the_version_of_a_read_covers_the_writes_that_it_showed_early_and_no_other`, a test with each library, and `fixed/unchanged_since_fails_for_a_row_that_did_not_change.py`.

**Cost.** If the row has a write after the read's tide, the replica fetches that tide, and perhaps a few more tides and segments.

**Left.** A program that sends a bare number, after a read that was not strong, is still refused, and must read again.
A test of this fix found three more gaps. The tides were fetched one after another, which took 3 to 4 s in Sydney, and 16 are now fetched at once. One is still open.
The shown segments are swept within seconds, and not after `keep`, so the test is false from then on: `stops/unchanged_since_fails_once_the_shown_segment_is_swept.py`. The origins in the delta could stand in for them, except for counters.
The third was [increments that cancel](unchanged_since_misses_increments_that_cancel.md).

**Found by** an independent test.
