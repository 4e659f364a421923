# Rows of any size

## The problem

Version one stored a row as one entry of one block, and every reader decoded it whole. Nothing limits
a row, since a write reads nothing and so cannot know how large its row is. A set that grew by 1,080
legal writes of 1 MB made a block larger than the 1 GiB that a reader will decompress. From then on
the other rows of that block were `corrupt`, and every export failed, also after the row was deleted.
A row of 300 MB could be exported, but import refused lines of more than 256 MiB.

## What makes it possible

Call a register, a counter or one member of a set an *element*. Given the tombstones of the layers,
the join treats each element on its own. So the same range of elements from each layer, each with its
layer's tombstone, joins to that range of the row. Everything below follows from this
(`crates/crdt/src/element.rs`).

## The format

A row of more than 128 KiB is cut into *parts* of about that size. Three layouts were considered. Only
the last was built.

| Layout | Why not |
|---|---|
| Parts as rows of their own, under the row's key plus a suffix | Keys are any UTF-8, so no suffix sorts between `a` and `a\0`. Every stored key would need escaping. |
| Several entries with one key, in blocks of their own | A scan reads ahead by blocks, so it would fetch a large neighbour or stop at each one. The index, which every replica holds, would need an element key for each block. |
| **Parts behind the blocks, and a directory of them as the row's entry** | It costs such a row a second round trip. |

The directory has the tombstone, where each part starts, and three sums of sizes. It is told from a
row by its first byte, so an ordinary row pays nothing, and blocks, indexes and filters are unchanged.
Deleting, skipping or refusing a row needs only its directory.

A row that outgrows a file goes on in *continuations*, files with the next parts and nothing else. The
manifest has each one's first element and sizes, so a page read opens only the file that it needs.
Parts count towards a file's size before compression, which bounds a directory at about 256 parts.

## Reading

- **The 64 MiB limit is on the value**, not on what is stored, so that the answer stays a function of
  the version. To find that out by streaming costs 64 MiB for each refusal. The sums usually settle it
  at once: a layer shows `visible` bytes, and the other layers can hide at most the sum of their
  `hidden`. The bound is not used above a tombstone, which may overrule anything.
- **A row that does not fit a quarter of the row cache is streamed**, from a view of the layers with
  the own writes as one more layer. Its answer has the version of that view.
- **`if_exists`** must hold when the write is stamped, and cannot stream under the lock. One visible
  element proves existence, so it fetches a range that has one, and brings that range up to date like
  a cached row. If the range has emptied meanwhile, it searches again.
- **The digest** reads a split row twice, first for the lengths that its encoding starts with. A hash
  of elements needs one pass and was written first. But it changed the digest of every database, and
  an operator who migrates by export and import wants to compare the two.
- **Pages** take the key in the query. In the path, a key may hold `/`, and clients drop `..`.

## Export and import

A row is still one line. Export prints it chunk by chunk. Import parses a line of more than a few MiB
as a stream, and since the key may come last and the fields in any order, it sorts that line's
elements on disk before it cuts them into parts. That runs on one thread.

## Two things that were wrong at first

**Parts were fetched one request after another.** That is right for a merge, but a read from Sydney
then paid a round trip for each doubling of the readahead and three for each continuation. The
simulator's `slow` runs, whose files are small, found it: in a run of seeds 0 to 599, which was cut
off before its end, nine failed with a read that timed out. A reader that wants the whole row now
fetches all its parts concurrently, and a run of the same seeds had no such failure.

**A deleted row kept its space.** The policy takes a tombstone to free a row of average size. With a
row of 544 MiB (stored) among 501 small ones and a few writes a second, all of it was still there
90 s after the delete. Now the tombstone of a row that fills files is written in a file of its own, so
the manifest alone shows what it frees. The space was free after 8 s, of which `keep` was 5.

## Measured

Real processes on loopback with no injected latency: a debug build at optimisation level 1, on a
32-core machine at load 40 to 90. One run each, so the times are rough. One set grows beside 501 small
rows, with a compactor, a replica that holds a cache and one that holds all.

| | 1,080,000 random members of 1 KiB | 7,000,000 members of 8 bytes |
|---|---|---|
| The row as JSON | 1,057 MiB | 73 MiB |
| Peak memory: compactor, writing replica, replica with a local snapshot | 304, 144, 208 MiB | 141, 81, 168 MiB |
| Refusing a read of it | 2 ms | 2 ms |
| A scan of 501 rows that names it | 3 ms | 4 ms |
| A write with `if_exists` | 5 to 16 ms | 15 to 29 ms |
| Reading it in pages | 9 s, 265 pages | 11 s, 701 pages |
| Digest | 16 s | 9 s |
| Export, and its peak memory | 4.5 s, 410 to 745 MiB | 4.6 s, 95 to 104 MiB |
| Import, and its peak memory | 30 s, 258 MiB | 9 s, 222 MiB |

The export of the imported database was identical to the first export. Export's memory is mostly the
twelve files that it downloads at once.

## Limits

- A merge that takes in any change to a row rewrites that whole row, in one subcompaction. Memory is bounded,
  but the subcompaction occupies one job for as long as it takes, and starts again if it fails. Cutting subcompactions
  inside a row would need element keys in the ranges of runs.
- Parts are not cached, so that one row cannot displace the blocks of all others. A row that is too
  large for the row cache is fetched for every read.
- A page, or the search for `if_exists`, passes over removed elements until it finds a visible one. With
  gigabytes of them it can time out until a merge has dropped them.
