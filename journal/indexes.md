# Secondary indexes

## The problem

"All shipments at depot X with status Y" took a scan of the whole table: about 100 minutes for 400 million rows. An application
that kept index rows itself found 58 of 200 such shipments. Writes are blind, so concurrent writes to `depot` and to `status` give a pair that
neither writer named. Only the joined row says which entry it should have. So a replica that holds every row indexes those, and nothing goes into the bucket.

The targets, for two indexes over 400 million rows at 30,000 writes a second: that replica stays within 2 cores, and shows a write at most
100 ms later than the others. A page of 100 rows has a p99 of 20 ms, and the first build takes under 20 minutes.

## When the index is updated

These options were reasoned, and only the last was built.

| Option | Why not, or why |
|---|---|
| Add entries blindly, and check each against its row in the query | An index of two fields needs the row anyway. Dead entries pile up, and a count must read every row. |
| Update it with each fold of the local snapshot | A query would have to look up every row that changed in the last 10 s. |
| A task follows the tides, and a query waits for it | Reads are not delayed, but most queries wait for the tide in progress, which takes longer than the 20 ms for a page. The task can also fall behind the tides that are kept, and then slowness causes a rebuild. |
| **Compute a tide's changes first, and apply both under one lock** | The index is at the replica's version by construction, and a query never waits. It has backpressure for free. The price is that all reads of this replica are later by that computation. |

The replica's own saved writes are not stored in the index, since a tide may overrule them. Each query computes their changes, from rows that the
cache of recent rows nearly always has.

## Scans in reverse

The merging iterator reads ahead, skips deleted ranges and opens tides lazily, all forward only. A second one for the other direction would have doubled that code.
So a scan in reverse merges only the *keys* of the layers backward, and then looks those rows up with the code that queries use.
On a replica without a local snapshot that costs a second round trip, and it opens every unfolded tide.
