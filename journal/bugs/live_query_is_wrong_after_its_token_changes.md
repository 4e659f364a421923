# A live query kept rows that its token had lost

**How it showed.** After the token's prefix was narrowed, the live query kept the other rows, even once they were deleted. After a widening it lacked rows.

**Cause.** The replica narrows a query to its token's prefix, and neither a bookmark nor a cursor named that.

**Fix.** A live query's bookmark now has a hash of the index's fields, the values and the prefix. [The design](../bookmarks.md) has the rest. Its stream also ends when the token's limits widen. A cursor's checksum covers the prefix.

**Test.** `testing/known-bugs/fixed/live_query_is_wrong_after_its_token_changes.py` and `nothing_resumes_across_a_change_of_the_tokens_prefix`.

**Cost.** The client reads its rows again.

**Found by** an independent test of access.
