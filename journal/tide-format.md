# The bytes of a tide

## The problem

Every replica downloads and decodes every tide, 20 a second. At 300 logs and 30,000 keyed writes a
second, a write cost 42 bytes of tide: 28 of rows, 10 of receipts and 4 of header. Egress was a quarter of
the bill, and a tide of 63 KB needs three round trips on a TCP connection whose window is new.

A tide's blocks were those of a snapshot file: encoded rows end to end, in one zstd frame. In a tide each
element of a row carries its log, `seen`, tide and timestamp. Those few random bytes break up every
match, and one Huffman code has to serve them, the keys and the values together.

## The design

A tide's block is [in columns](../crates/bucket/src/sst/columns/mod.rs), each with its own zstd frame.

- The numbers that say who wrote an element are taken out of it, and are stored once for each write to a
  row. Each of their bytes has a column.
- What remains of an element, such as "add 1 to `scans`", is a template. The 255 most frequent
  templates of a block cost one byte each before compression. The others are stored whole.
- Keys share their beginning and their end with the key before.
- A receipt is a row like any other. Its checksum and segment number take the place of log and `seen`.
- The header's live logs are in columns too. One header is still all that a takeover needs.

The reader knows nothing about rows. It fills gaps in templates, and gets the bytes of the encoded row. So
merges, snapshot files and the row cache are as they were. The writer takes any bytes, and a mistake in
[finding the elements](../crates/crdt/src/cells.rs) can only make a tide larger.

Decoding a block decodes its keys. The other columns are decompressed when the first row is asked for,
and only the rows that are asked for are put together. A replica asks for the rows that it has cached,
and for the tombstones of rows that it has written.

## Measurements

`cargo run --release -p tidemark-experiments --example upkeep -- tides` makes one tide of each workload, with
a library's key on every write. Bytes for each write, before and after:

| Workload | Writes | Logs | Header | Rows | Receipts | All |
|---|--:|--:|--:|--:|--:|--:|
| Standard | 1 | 3 | 209, 224 | 167, 195 | 68, 92 | 444, 511 |
| Standard | 10 | 3 | 20, 22 | 54, 65 | 19, 23 | 94, 110 |
| Standard | 100 | 30 | 8.1, 6.7 | 32.1, 26.4 | 11.5, 9.6 | 51.7, 42.7 |
| Standard | 1,500 | 300 | 4.2, 2.8 | 27.7, 16.3 | 10.1, 5.9 | **42.0, 25.0** |
| Standard | 15,000 | 1,000 | 1.4, 0.9 | 26.1, 14.8 | 7.7, 4.8 | **35.2, 20.5** |
| Random keys, 200 random characters | 1,500 | 300 | 4.2, 2.8 | 200, 178 | 10.1, 5.9 | 214, 186 |
| Texts of up to 5 KB | 1,500 | 300 | 4.2, 2.8 | 605, 611 | 10.1, 5.9 | 619, 620 |
| 5,000 tables, 2,000 field names | 1,500 | 300 | 4.2, 2.7 | 64.4, 49.8 | 10.1, 5.9 | 78.7, 58.4 |
| Five hot rows | 1,500 | 300 | 4.1, 2.7 | 3.7, 2.8 | 10.1, 5.9 | 17.9, 11.4 |
| Three big sets | 1,500 | 300 | 4.1, 2.7 | 8.4, 7.9 | 10.1, 5.9 | 22.6, 16.5 |
| Deletes | 1,500 | 300 | 4.1, 2.8 | 5.0, 3.6 | 10.1, 5.9 | 19.2, 12.3 |

A tide of ten writes or fewer is a sixth larger, and still fits one packet. A second layout for such
tides is not worth having.

Microseconds for each tide, before and after, on an 8-core virtual machine. Each is the best of two or
three runs, which differed by up to a half. *Apply* decodes the blocks of rows and takes one row in a
hundred, without the lookups in the row cache. *Read* decodes the first block and takes one row.

| Workload, 1,500 writes unless stated | Encode | Decode the header | Apply | Read |
|---|--:|--:|--:|--:|
| Standard | 1,439, 1,747 | 40, 33 | 86, 115 | 22, 50 |
| Standard, 15,000 writes | 14,572, 16,269 | 99, 73 | 1,163, 1,074 | 20, 28 |
| Random keys and characters | 1,702, 2,087 | 26, 24 | 338, 311 | 23, 23 |
| Texts | 9,454, 10,542 | 26, 24 | 3,025, 621 | 24, 26 |
| Many tables | 1,909, 2,518 | 27, 24 | 198, 228 | 23, 31 |
| Hot rows | 606, 767 | 27, 25 | 11, 17 | 11, 17 |
| Big sets | 776, 985 | 27, 24 | 17, 35 | 17, 35 |
| Deletes | 624, 757 | 27, 25 | 22, 34 | 22, 33 |

So encoding is 12 to 32% slower, and decoding costs about the same unless values are long. A read that a
tide's filter has misled decodes only keys: 16 µs for the first block of the standard tide.

With 60 real replicas, 4 million rows and 6,000 writes a second on `--latency cloud`, on one such machine:

| | Before (one run) | After (two runs) |
|---|--:|--:|
| A replica's downloads, with cold reads, KiB/s | 381 | 306, 305 |
| Its memory, MiB | 75 | 67, 66 |
| Its CPU, cores | 0.070 | 0.070, 0.071 |
| Visible p99, ms | 778 | 766, 647 |

The machine was nearly full, and the later build also had changes to the connection pool. So these runs
say nothing about latency.

## Choices

**Blocks of 32 KiB.** Larger blocks have fewer dictionaries and Huffman tables, but a cold read of a
recently written row decompresses a whole block. At 1,500 standard writes, on a busy machine:

| Block | Bytes of rows for each write | With zstd level 3 | One row, µs |
|--:|--:|--:|--:|
| 16 KiB | 18.3 | 18.4 | 33 |
| **32 KiB** | 16.2 | 16.4 | 67 |
| 64 KiB | 14.7 | 14.9 | 120 |
| 128 KiB | 14.1 | 14.3 | 126 |

**Receipts stay in the tide.** Four of their 5.9 bytes are the request's checksum, which cannot be
compressed, and 1.5 are the keys. A shorter checksum would let more reused keys pass as repeats. A second
object would save all 5.9, but adds a PUT to every tide, and an object that can be lost or late. It was
not built. Those figures are too high: the trial gave each receipt a checksum of four bytes, where a library's key
has one of two. Corrected, a receipt takes 3.9 bytes. The checksum has [since grown](bugs/other_write_is_told_saved.md) to
eight bytes, and a receipt to 9.9.

**Nonces stay in the header.** They are 8 of its 14 bytes for each log. A successor needs them so that
it does not admit a join request twice, and leaving them out would take a new rule for when a join request is surely gone.

**The filter keeps 8 bits a key.** Sixteen would spare a cold read a few decodings of keys, and add more than
a byte to every write. A replica [makes a second filter](replica-cpu.md#with-tides-of-the-full-size) for itself instead.

### No list of hashes

An earlier trial listed a 4-byte hash for each row and used 8 KiB blocks, so that a
replica could skip most blocks. It halved a replica's CPU at 300,000 writes a second, and made tides 29%
larger. With columns it would cost more, since small blocks lose most of their gain. So a replica that has
cached one row of a block still decompresses that block.

That was then measured with columns, on one standard tide with 300 logs. The other design has the hashes, and
puts the rows with several writes in blocks of their own. The replica has cached the 100 hubs and 8 other rows of
the tide, as in the standard workload, or 64 other rows. Times are for finding and putting together those rows,
the best of 200 on an 8-core virtual machine.

| Writes | Design | Bytes a write | 8 rows, µs | 64 rows, µs |
|--:|---|--:|--:|--:|
| 2,100 | **As it is** | 23.1 | 246 | 271 |
| | Hashes, blocks of 32 KiB | 27.2 | 243 | 258 |
| | Hashes, blocks of 8 KiB | 33.7 | 240 | 347 |
| 15,000 | **As it is** | 19.4 | 960 | 1,372 |
| | Hashes, blocks of 32 KiB | 23.0 | 691 | 1,305 |
| | Hashes, blocks of 8 KiB | 29.3 | 355 | 1,201 |

The two sizes ran on different machines. At the peak the hashes save nothing. At 300,000 writes a second they
save at best 0.012 core, and add 3 MB a second to each replica's downloads. Between regions that is $5 a day for
each replica, which would pay for several whole cores.

## What did not work

- The aim was 16 bytes a write. Beside the checksum (4) and the nonces (1.6), the largest items are
  the values that occur once in a block (6), the keys (2.7), who wrote and when (3) and the filter.
- Columns were expected to make encoding faster, since zstd gets half the bytes. Cutting rows into
  templates costs more than that saves. [Sorting keys as integers](../crates/crdt/src/key_order.rs) won
  back part of it.
- A replica's CPU did not fall. Only with long values does it skip most blocks.
- A replica decides by a tide's decompressed size whether to stage it on another thread. Rows with very
  many equal elements are now small by that measure, so more of them can be joined in one step.
