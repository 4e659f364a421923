# A live query kept the rows of an index that had changed

**How it showed.** After a replica was restarted with other fields for the index, the live query resumed with no reset, and stayed wrong.

**Cause.** A bookmark was only a position.

**Fix.** A live query's bookmark now has a hash of the index's fields, the values and the prefix. [The design](../bookmarks.md) has the rest. If it differs, the first event is a reset.

**Test.** `testing/known-bugs/fixed/live_query_keeps_old_rows_after_its_index_changes.py` and `a_bookmark_of_other_values_or_of_an_index_with_other_fields_gets_a_reset`.

**Cost.** About 25 more bytes in each event's id, and about 80 in a query's first page.

**Found by** an independent test of the clients.
