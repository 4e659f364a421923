# `tidemark query` missed text that looks like a number

**How it showed.** `query … 2000` found no row, although rows had the text "2000".

**The cause.** A shell removes quotes, and the value is read as JSON.

**The fix.** The command also looks for the text. It fails with the right spelling if only that matches, and warns if both do.

**The test** is `the_shell_queries_an_index_that_dev_was_given`, in `crates/tidemark/tests/api/dev.rs`.

**The cost.** One more query for each such value.

**Found by** an independent test of the operator's tools.
