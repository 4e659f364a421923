# The libraries' `scan` and `query` gave stale rows with no mark or version

**How it showed.** A scan at a replica that was cut off gave a deleted row.

**Cause.** They kept only the rows of each page.

**Fix.** They return an iterator with `version`, `stale` and `age_ms`. The mark is not on the rows, since a stale scan may have none.

**Test.** `test_a_scan_and_a_query_say_how_current_they_are`.

**Cost.** None.

**Found by** an independent test of the clients.
