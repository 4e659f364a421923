# A bound on an absent counter of a large row could miss the row's delete

**How it showed.** Only by reading. The gatherer could count an increment that the delete overrules.

**Cause.** If the row had no element from the counter's name on, the bound was made from an empty row, without the tombstone (K11b).

**Fix.** That empty row has the tombstone.

**Test.** None fails without the fix. It takes a row that is too large to cache within a second of its delete.

**Cost.** None.

**Found by** an independent test of recorded histories.
