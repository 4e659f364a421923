# `unchanged_since` missed later increments that added up to 0

**Found by** an independent test of conditions.

**How it showed.** A read showed an increment before a tide had it. Two later ones, of -5 and 5, came in the same tide. A delete with `unchanged_since` of the read was saved.

**Cause.** The test compared the tide's delta with that of the shown segments, and a delta has only the sum of the increments.

**Fix.** If the shown writes have an increment of the row, the replica also reads the tide's other segments, and looks for another.

**Test.** `fixed/unchanged_since_misses_increments_that_cancel.py`.

**Cost.** In that case, one GET for each other segment of the tide, 32 logs at a time. Two proposed increments that the tide has both dropped make the test false too.
