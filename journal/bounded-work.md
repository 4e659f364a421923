# No step worse than n log n, and none that stops a replica

## The problem

3 MB of valid writes to one row stopped all replication, also after a restart. A row's fields were a
sorted vector, so a tide with 240,000 new fields of one row took 55 s to gather, and every gatherer
was replaced before it had finished. Eight writes of 4 MB in one segment did the same on a link of
20 MB/s. The times below are from a busy machine, so only large differences mean anything.

## The collections in a row

| Option | Why not, or why |
|---|---|
| Merge two sorted vectors in one pass | One large join becomes linear, but many small joins onto one wide row stay quadratic, and so does `Row::apply`. |
| `BTreeMap` everywhere | A node has room for 11 entries, which is why a row with one set took 1 kB more than a row without. A clone still copies everything, and a replica clones a cached row to show its own writes. |
| A persistent map from a library | A register candidate's key is a part of the item, so a map would store it twice. Small rows would still need a second representation. |
| **A vector that becomes a copy-on-write B-tree past 32 items** | Chosen. A small row is one leaf, a clone shares the nodes, and the stored bytes are the same. |

Only the last was built. It is [one type](../crates/crdt/src/sorted/tree.rs) for fields, members,
removes and causal contexts, tested against a `BTreeMap`.

Two loops were quadratic in any collection. Each remove visited every add of its member; a member
with more than 32 adds now gets a second index, by tide. Each register write visited every candidate
to drop the losers; with many candidates that now waits for `drop_stable_metadata`, since losers change no read.

A row of five registers and a counter, with and without a set of three (release build, best of 40):

| | Before | First attempt | After |
|---|---|---|---|
| Bytes in memory | 2,272 / 1,264 | 1,680 / 1,136 | 896 / 632 |
| Gather, ns | 745 / 415 | 876 / 593 | 649 / 459 |
| Decode and join onto nothing, as in a cold read | 1,085 / 710 | 1,879 / 1,106 | 684 / 487 |
| Decode and join a small delta | 458 / 282 | 579 / 370 | 449 / 298 |
| Clone and apply own writes | 491 / 319 | 399 / 257 | 295 / 161 |
| Gather 240,000 fields of one row | 55 s | 0.54 s | not measured again |

The first attempt made small rows slower. It decoded each one-item list through a `SmallVec`, and
filled an empty row field by field where it now takes over the upper layer's vector.

## Segments

A segment takes 1 MiB of operations, or one write. A burst still waits for the push gap, and then
goes out as several segments at once. A write's position is fixed when it is stamped, so the segments
are divided then too, and a full segment's floor is the `seen` of the first write after it. The newest
tide would be wrong as a floor: later segments hold writes that have not seen it.

A segment is still encoded on the serving thread. That is now bounded by one write of 4 MiB, and the
background thread has a lower priority, which a push must not have.

## Large tides

A tide of more than 1 MiB, decoded, is [staged](../crates/replica/src/pull/staging.rs) in short steps
([at first on the background thread](overload.md#scans-that-the-queue-did-not-see)), against copies of the cached rows. Evicting those rows would have been simpler. But the tides
after a takeover are large, and every replica would then lose its hot rows at the same moment.

## What else was checked

| Where | Found | Now |
|---|---|---|
| Own writes on top of a row, for reads and `if_exists` | Each call applied every waiting operation again, and copied the whole row. | Their join is kept until the next tide, and the copy shares its nodes. |
| Reporting overruled writes | Each write searched all earlier reports, and logged a line. | A set in each segment, and one line for each row and segment. |
| `Merge` | Its cursors were a sorted vector: 154 s for 200,000 layers. It yielded every 512 rows of any size. | A heap: 6 s. It yields by bytes. For 1, 6 and 120 layers a key took 44, 167 and 364 ns, and takes 41, 102 and 147. The heap alone took 77 ns for one layer, so runs of keys from one layer go past it. |
| Bringing a fetched row up to date | A change of any size was joined under the lock. | A row that meets a split change is streamed instead. |
| Remembering a range of deleted rows | Every block of every later tide was decoded under the lock. | Only the blocks within the range. |
| A batch of 1,000 cold rows of 3,000 fields | A read of a tiny row waited 1.2 s. | The read yields by bytes: 0.4 s. |
| JSON of a large answer or event | On the serving thread. | On the background thread. Beside a read of 33 MB, a tiny read waited 0.07 s at most. |
| Disk cache | Evicting a page visited every block. | Each page lists its blocks. |
| Admitting and sweeping join requests | Each join request searched all logs. | A set of nonces. |
| Query strings, JSON input, `Batch::new`, batch reads, the row cache's eviction, the clients' event streams, the sweeper's listings, import's sort and merge, export's printing | Read, and found to be linear or n log n. | |

These costs remain. Each is a product of two sizes, or a pass that no turn divides:

- A cold read asks the filter of each tide since the snapshot for each key, and a split row's reader
  visits each layer for each part. Both grow while no compactor runs.
- A scan or a watch visits all own writes that wait within its prefix, whatever its `limit`. The
  memory for own writes bounds that at about 100,000 operations by default.
- Each subcompaction of a merge copies the list of files.
- A split row's reader decodes the first part of every layer in one step. Beside reads of a set of
  300,000 members that lay in recent tides, a tiny read waited 0.3 to 0.4 s, and once 1.4 s while the
  machine was also compiling.

The tests of cost read no clock. They count turns, or use sizes at which the old code needs minutes.

## On running processes

| | Before | After |
|---|---|---|
| 240,000 fields of one row, from four replicas | Replication stopped | Another write is visible within 1 s |
| Eight writes of 4 MB at 20 MB/s | Gatherers sealed each other | Eight segments, no takeover, all visible in 2.6 s |
| Reads of a row of 300,000 fields | The replica stalled | A tiny read waits 0.13 s at most |
