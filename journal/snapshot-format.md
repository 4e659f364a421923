# The snapshot's files

## The problem

The snapshot holds 400 million rows. A replica has a few hundred MiB of memory, and from Sydney
each request to the bucket takes 300 ms. So a cold read must be one round trip, with an index small
enough to keep in memory. The same bytes are also read from end to end by merges and exports, and
any of them may come back damaged.

## The format

Tides and snapshot files hold the same kind of SST (`crates/bucket/src/sst`), so one merge reads
both, and a replica never applies a tide row by row. Only the [inside of a block](tide-format.md) differs.

```text
block  block  block  …  index  filter  part  part  …
```

- **No footer.** An SST's description (first and last key, counts, the sizes of its sections) lies in
  the manifest, or at the front of the tide. A footer would cost a round trip for each file before
  the index could be asked for. It also lets merges be planned from the manifest alone.
- **Each section has its own checksum**, so that any can be fetched alone. The checksum is salted with
  the object's key and the section's offset: good bytes in the wrong place fail too, whether a store or
  a cache put them there.
- **A block is three columns** before compression: lengths, the keys less their shared prefixes, and
  the rows. There are no restart points, since a block is always decompressed whole.
- **The index** has, for each block, the shortest key that divides it from the one before. That is
  about 12 bytes a block in memory.
- **Filters** are binary fuse filters, about 9 bits a key and wrong once in 256. The bottom run has
  none: it holds nearly every key, and its filter would take 450 MB to say "probably".
- **Parts** hold the rows of more than 128 KiB. See [large-rows.md](large-rows.md).
- **Rows carry their field names.** There is no schema or dictionary to keep in step across files,
  and compression takes the repetition out.
- **An SST counts its rows that still hold metadata.** Where that is 0, a merge copies rows without
  decoding them, or carries the whole file over.

## Block size and compression

500,000 value-only shipment rows like the benchmark's, 239 bytes each as key and encoded row. One run, on
one core of a 32-core machine at load 16:
`cargo run --release -p tidemark-experiments --example upkeep -- blocks`.

| Block | zstd level | Stored bytes a row | Index in memory, 400 M rows | Write a row | Decode a block |
|---|---|---|---|---|---|
| 4 KiB | 3 | 60.7 | 292 MB | 1.16 µs | 7 µs |
| 8 KiB | 3 | 49.7 | 150 MB | 0.80 µs | 7 µs |
| 16 KiB | 3 | 42.8 | 75 MB | 0.53 µs | 14 µs |
| **32 KiB** | **3** | **39.1** | **38 MB** | **0.44 µs** | **22 µs** |
| 64 KiB | 3 | 37.1 | 19 MB | 0.41 µs | 40 µs |
| 128 KiB | 3 | 36.3 | 9 MB | 0.41 µs | 78 µs |
| 32 KiB | -1 | 45.9 | 38 MB | 0.39 µs | 20 µs |
| 32 KiB | 1 | 39.2 | 38 MB | 0.43 µs | 24 µs |
| 32 KiB | 6 | 35.8 | 38 MB | 1.78 µs | 24 µs |
| 32 KiB | 9 | 33.9 | 38 MB | 2.87 µs | 21 µs |

The index sets the lower limit: under 16 KiB it would not fit in a replica. Decoding time never
matters beside a round trip. The upper limit is money. A cold read downloads one block, 5.4 KB at
32 KiB and 10 KB at 64 KiB, and at $0.02 a GB those cost a quarter and a half as much as the GET.
Doubling to 64 KiB would save 5% of the storage and 19 MB in each replica, so it is the first thing
to try for a database several times larger. Readers need no change for that.

The bottom run uses 32 KiB at level 3. Upper runs (24 KiB) and tides (32 KiB) are soon rewritten,
and use level 1.

## Wrong guesses

- Level 3 was chosen for the bottom run to make it smaller than level 1 would. On these rows it
  does not: 39.1 bytes against 39.2, at the same speed. The next real gain is at level 6, 8% for
  four times the compression time.
- The bottom run was expected to take 30 GB. These rows come to 16 GB. They have short values from
  small vocabularies, so free text would land nearer the guess.

The columns, the filter's width and a trained dictionary were not measured against alternatives.
