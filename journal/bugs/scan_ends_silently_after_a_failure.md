# A scan seemed complete when it was used again after a failure

**How it showed.** A second loop over the iterator ended at once, without the remaining rows.

**Cause.** The iterators were generators, which an exception ends.

**Fix.** In Python and TypeScript the iterator keeps its place, and asks for the page again. Rust is unchanged: the error is an item of the stream, and one that never ended would make `collect` run for ever.

**Test.** `test_a_scan_goes_on_after_a_failure`, and `clients/typescript/test/scans.js`.

**Cost.** A loop that ignores every error no longer ends while the error lasts.

**Found by** an independent test of the clients.
