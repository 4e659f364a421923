# `scan --all` and `get --pages` printed stale rows with no mark

**How it showed.** In the script `stale_scan_is_not_marked`, at a replica that was cut off.

**Cause.** They print only the rows of each page.

**Fix.** They warn on stderr of each stale page.

**Test.** `rows_that_are_printed_without_their_page_come_with_a_warning_if_stale`.

**Cost.** None.

The libraries' `scan` had [the same fault](scan_hides_that_it_is_stale.md).

**Found by** an independent check of the clients and connectors.
