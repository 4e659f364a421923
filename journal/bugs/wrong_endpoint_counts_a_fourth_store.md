# An empty bucket in a fourth store counted as a place

A compactor with a wrong endpoint took a bucket of the same name for an emptied place, and filled it. A write was then saved that only one true place had.

**The fix.** A bucket counts only with the place's mark, and is [replaced only at an address where the place has been](../replacing-places.md).

**The test** is `testing/known-bugs/fixed/wrong_endpoint_counts_a_fourth_store.py`. An independent test found it.
