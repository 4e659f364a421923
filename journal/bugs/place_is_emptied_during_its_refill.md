# A place that was emptied again during its refill was trusted

**How it showed.** It got its marks without a saved segment. When the other holder was down, that write was lost.

**Cause.** The marks are stored on condition that they have not changed. They were absent before the refill, and absent again after the second emptying.

**Fix.** A refill first stores the marks' twin with the place's old counter, and its last step replaces just that object.

**Test.** `fixed/place_is_emptied_during_its_refill.py`.

**Cost.** Two round trips in each refill.

**Found by** an independent test of the fixes for emptied places.

**Since format 5,** such a place is [replaced, and not refilled](../replacing-places.md).
