# A live query took on another filter at a failover

**How it showed.** A program reused its `equals` list. The live query then had rows of two depots.

**Cause.** The Python and TypeScript clients kept the caller's object, and encoded it again for each request.

**Fix.** They copy the values of a live query and of a query in pages, a watch's shard, and in TypeScript the options of a watch and a scan. The Rust client always owned them.

**Test.** `testing/known-bugs/fixed/live_query_changes_with_the_callers_list.py`, and `clients/typescript/test/options.js`.

**Cost.** One more encoding of the values for each query.

**Found by** an independent test of the clients.
