# A write's past is a session token

## The problem

A write stored its past as one tide, `seen`, and "all of my own log". That is exact for a write that is stamped as it arrives.
But a write may wait: for its turn, for its session, for its key's home, or for a strong pull. It then got the `seen` of its stamp,
and so had "seen" the deletes that came meanwhile.

The old rule W8 made up for that by rewriting the write. It left out each operation that a later write overruled, and gave the registers a second
timestamp. Ten [bugs](bugs/README.md) named `waiting_…` each added a case, until it took 550 lines, a record of the order of arrivals, a record of
drains, tides that were pinned in memory, and 10 s more on every deadline. It was still wrong. A keyed strong write brought back 5 of 5 deleted rows,
a `remove` took out a later `add`, and a batch could win one register and lose another.

## The options

| Option | Result |
|---|---|
| More cases in W8 | A stored `remove` took out every add up to one tide. No rewriting can make it spare some. |
| Fix only `seen` at the arrival | The tide that brings a token's segment brings later deletes too. The model's `past_is_one_tide` fails at its second history. |
| Let a waiting write hold the log's floor back | Resent writes wait for floors, and so for each other (`one_floor`). |
| Judge a proposal by its `seen` | After a takeover it is dropped for ever (`guard_by_seen`). |
| **Store a tide and a few segments, with a second floor for the tidemark, and `checked` for proposals** | Chosen. [The model](../testing/models/waiting.py) passes, and each of its 12 switches fails. |

Two writes at one replica are now concurrent until the first is saved. That is what a client can observe anyway, and it removed the wait of
a failed `if_exists` for unsaved deletes.

## What a strong write can promise

It must see all that was saved before it began. Take a `set` that was answered just before, and one that was sent just after. All requests can reach the bucket in
the same order in both runs, so [only the clocks differ](bugs/keyed_strong_write_revives_row.md#what-remains). There are three choices:

- Trust the clocks, and let the "later" write win. A wrong clock then drops a saved write (`strong_trusts_clock`).
- Refuse the strong write. That is safe, but strong writes to a busy register would never succeed, and sending one again has the same result as letting it win.
- Let the strong write win.

For values and adds it wins. For deletes it is refused, since a row that comes back is the worse surprise, and deletes of one row are rare.
A keyed write stores that refusal in its receipt. Otherwise a duplicate could count after the client was told that none would.

## Details that were decided on the way

- **Each delete keeps its own past.** The count of overruled writes used the lowest `seen` of a tombstone. A session that writes at one replica and deletes at another has now seen
  the write only through `plus`, and would have been counted each time. The intersection of all deletes' pasts is wrong too, when one log creates and deletes a row twice within a tide.
- **Ties count from 0 in each millisecond.** The first prototype ordered equal timestamps by the number of the arrival, which takes three or four bytes that do not compress.
- **The hold ends by itself.** A request whose body never comes has arrived, and is never stamped. So the replica lets go of a tide after 30 s, and the stamp compares tide numbers, not times.
- **A write that arrives while its replica takes none is refused.** The prototype took it for the reaper's, and stamped it with the past of a later moment.

## What it costs

`cargo run --release -p tidemark-experiments --example upkeep -- tides` builds one tide of 1,500 keyed writes from 300 logs. These are its figures for format 3 and for
format 4 with the pasts, before the changes for wrong clocks. The writes are made up, with pasts like a replica's. No whole fleet was measured.

The bytes are exact, and are those of the rows. The header and the receipts add 12.7 to each write in both formats. The times are the best of 175, without LTO, on 32 shared cores at a load
of about 24, so differences of under 10% mean little.

| Workload | Bytes a write, 3 → 4 | Without rule D5 | Gather and encode, µs | Decode every row, µs |
|---|---|--:|---|---|
| Standard | 16.4 → 16.9 | 18.0 | 2,185 → 2,455 | 376 → 375 |
| Standard, 15,000 writes from 1,000 logs | 14.9 → 16.2 | 17.3 | 21,906 → 26,726 | 4,079 → 4,178 |
| Sessions | 177.7 → 179.9 | 181.2 | 2,865 → 3,058 | 674 → 686 |
| Documents | 611.4 → 616.2 | 618.5 | 11,800 → 12,399 | 4,162 → 4,257 |
| Many tables | 49.8 → 51.5 | 54.4 | 2,954 → 3,818 | 651 → 730 |
| Hot rows | 2.8 → 3.9 | 3.9 | 937 → 1,337 | 154 → 169 |
| Hot counters | 1.9 → 0.3 | 2.5 | 757 → 673 | 217 → 112 |
| Big sets | 8.9 → 8.5 | 8.6 | 1,300 → 1,424 | 189 → 182 |
| Deletes | 4.7 → 5.3 | 5.7 | 1,018 → 1,363 | 219 → 224 |

So a whole standard tide grows by 2%, or by 5% at ten times the writes, and one of hot rows by 7%. The gatherer needs 12%, 22% and 43% more time for them, which is
under 0.5 ms more for 1,500 writes. Decoding, which every replica pays for, changes little.

Rule D5 leaves a write's own segments out of its rows if nothing in them can matter to it. That saves half to two thirds of the growth on the standard workload.

## The earlier client libraries

They know `row_deleted` only as an error that may pass. Both were run against the new replicas, with a delete during a strong write:

| The key | What the earlier library does | The row |
|---|---|---|
| Made by the library | It sends the write again under a new key, and that is saved. | Comes back, as it did before |
| The caller's own | It sends the same key until its time is up, and reports an unknown outcome with the code `row_deleted`. | Stays deleted |

So the libraries must be upgraded to get this fix. A replica could give them `no_such_row`, which they take as final. But it could know them only by the headers that they
lack, and so would give a wrong code to plain HTTP programs too.
