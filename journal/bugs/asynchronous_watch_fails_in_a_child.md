# An asynchronous watch failed in a forked child

**How it showed.** It raised `RuntimeError`.

**Cause.** Its connection and its task belong to the parent's event loop.

**Fix.** Each process has its own, and a child connects from the bookmark.

**Tests.** `test_a_child_continues_an_asynchronous_watch`.

**Cost.** None.

**Found by** a review of the promises.
