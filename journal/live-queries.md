# Sums, live queries and idle watches

## The problem

A dispatch service that was built from the manual kept counters by hand for its totals, and they drifted to -40. Reading 100,000 rows to add them up took 2.8 s.
A screen received 2,000 events to show 221 rows. And 5,000 idle watches took a whole core, since every tide woke each of them.

## Sums and groups

An index is a sum of weighted entries, and a total is linear in those weights. So each run is added up by itself, a block at a time, with no merge.
A removed entry subtracts what its add has added. A group that is only counted takes the weights of whole blocks from the directories.

| Option | Why not, or why |
|---|---|
| Visit the merged entries, as a page does | A heap operation and a copy for each entry. Not built. |
| Keep each block's sums in the directory | A sum would read no block. But every build and compaction would pay for it, and the files' format would change. Not built; it is the next step for sums over tens of millions of rows. |
| **Add up each run's blocks** | No change to what is stored. |

A decimal type with one scale would need gigabytes for `1e999999999 + 1`, even if the large number had been removed since. So a sum keeps only the limbs of 18 digits that are in use.

## Live queries

| Option | Why not, or why |
|---|---|
| Each watch reads every changed row and filters it | The cost is watches times writes. It also cannot tell a row that has left from one that never matched. |
| Each watch keeps the keys that match | Memory for each watch, and it misses a row that a query saw and that left before the watch read it. |
| **Each tide logs its rows' entries once, sorted** | A watch finds its rows by one search. The price is one lookup for each changed row of the table, while any live query exists. |

These were reasoned, and only the last was built. The entries before and after a tide are not enough. A query shows the replica's own saved writes, and two of those in one tide
can make a row match and then leave. So the log also has the state after each own segment. Another replica cannot know of those, which is why a resumed watch reads every changed row at first.

The libraries query first, and then watch from the first page's tide (`since`). Watching first needs the query to reach the same replica, which a client behind a proxy cannot ensure.
A live query's events are not read again when the session is ahead of them, since a read does not say whether a row matches.

## Idle watches

One task lists each tide's keys, and walks through them beside the sorted ranges of the sleeping watches. It begins at eight watches: fewer need only the blocks of their own ranges.

## Figures

[`queries_speed.py`](../experiments/queries_speed.py), one run of a release build on a 32-core machine at a load of 150 to 170, so even CPU times are high.
The index has a million rows, of which a few depots have most, and nearly every weight differs. Every answer was checked.

| Median of nine, ms | Python | TypeScript | Rust | The replica's CPU |
|---|--:|--:|--:|--:|
| A sum of 50 rows | 0.7 | 2.2 | 0.9 | 0.5 |
| A sum of a million (HTTP 179, the shell 187). **The target of 100 is missed.** | 180 | 170 | 174 | 163 |
| The same range, with a key prefix that 1% have | 114 | 111 | 109 | 104 |
| 998 groups, counted | 29 | 44 | 30 | 21 |
| The same, summed | 195 | 211 | 194 | 174 |
| 100 rows in reverse | 2.4 | 5.8 | 3.6 | 2 to 3 |
| A live query of 50 rows starts | 2.1 | 7.2 | 4.0 | 2 |
| A live query of 18,402 rows starts | 1,020 | 1,472 | 1,021 | 1,150 to 1,200 |

The interfaces add little. The worst gap is the large sum, and it is not closed. With the prefix almost nothing is added up, so about 100 ns an entry go on
decoding blocks and finding each entry's key, and 60 on the numbers. Sums in the directories would remove both. The limbs beside the point are kept outside the map; what that gains was not measured.
A live query starts at about 60 µs of CPU a row, which is [the cost of fetching the rows](#cpu-time-by-interface).

| Cores of a replica, at 20 tides a second | Before (at a load of 60) | Now |
|---|--:|--:|
| No watch | 0.016 | 0.016 |
| 5,000 idle watches | 0.88 | 0.056 |
| 5,000 idle live queries | | 0.047 |

What a live query adds to the lookups of a table with heavy writes was not measured.

## CPU time by interface

[`interfaces_cpu.py`](../experiments/interfaces_cpu.py), two runs of a release build of `290b88bb`, on 22 of 32 cores at a load of 60 to 120. Each figure is the median of seven calls, in ms of CPU, and every answer was checked.
The table has a million rows. The replica's figure is the range over both runs and all interfaces, and includes its background work during the call.
HTTP is Python's `urllib` and `json`, with a new connection for each request. The shell starts a process for each call, and writes 1,000 rows with `load`, which accounts for the replica's 11 to 13 ms.

| The caller's CPU in each run | HTTP | Python | The shell | The replica |
|---|--:|--:|--:|--:|
| `set` of 1 | 1.3, 1.1 | 0.9, 0.8 | 6.0, 5.0 | 1.7 to 2.7 |
| `set` of 1, ranked | 1.1, 1.1 | 0.9, 0.9 | 5.3, 6.0 | 1.9 to 2.5 |
| `set` of 1,000 | 2.8, 3.8 | 6.8, 6.7 | 18, 18 | 3.8 to 12 |
| `set` of 1,000, ranked | 4.2, 4.6 | 7.3, 8.0 | 19, 19 | 3.9 to 13 |
| 50 rows | 1.3, 0.8 | 1.1, 0.7 | 5.0, 4.8 | 0.7 to 1.3 |
| The same in reverse | 1.0, 0.8 | 0.9, 0.7 | 4.9, 5.4 | 0.7 to 1.4 |
| A live query of them starts | 2.3, 1.7 | 1.8, 1.1 | 5.5, 5.7 | 1.0 to 1.5 |
| Their sum | 1.0, 0.9 | 0.8, 0.6 | 4.5, 4.9 | 0.4 to 0.7 |
| Their sums by status | 1.2, 0.7 | 1.0, 0.5 | 4.6, 4.9 | 0.4 to 0.8 |
| About 18,500 rows | 133, 150 | 183, 265 | 74, 103 | 889 to 1,107 |
| The same in reverse | 140, 154 | 197, 259 | 89, 77 | 902 to 1,074 |
| A live query of them starts | 126, 112 | 184, 207 | 89, 95 | 809 to 968 |
| Their sum | 1.0, 0.8 | 0.8, 0.7 | 4.3, 4.6 | 3.2 to 4.0 |
| Their sums by status | 0.8, 0.8 | 0.5, 0.5 | 4.6, 4.4 | 2.5 to 4.1 |
| The sum of a million | 0.9, 0.8 | 0.7, 1.0 | 5.4, 6.0 | 120 to 200 |
| Their sums in about 1,000 groups | 5.5, 4.9 | 6.6, 10 | 8.9, 11 | 130 to 216 |

A rank, `reverse`, `group` and the watch of a live query add little or nothing. The shell adds about 4 ms for its start.

**The worst gap is in the replica: a row that an index finds costs about 50 µs, and a row of a scan about 4.** So a large query or live query takes a second of CPU, whatever the interface.
The depot has one row in 54, so nearly every row of a page lies in another block, which is decompressed for that row alone. In a profile, zstd had 45% of the samples, and copying 8%.

| µs of the replica's CPU for a row, in four calls in turn | `--memory 256MiB` | `--memory 2GiB` |
|---|---|---|
| The query | 119, 83, 63, 57 | 39, 18, 20, 19 |
| A scan of 10,000 rows | 3.2, 5.2, 4.4, 4.1 | 4.8, 5.4, 6.5, 6.2 |
| The same in reverse | 4.5, 4.2, 9.3, 12.5 | 7.8, 9.2, 11.2, 11.9 |
| Batch reads of the same 18,000 random rows | 73, 7.5, 0.9, 1.0 | 27, 9.5, 6.7, 7.1 |

That is one run each, at a load of about 120. A first batch read is as slow as the query, but its repeats are cached, and the query's are not. More memory takes two thirds off.
The gap is not closed. Smaller blocks on the replica's disk, or caching a query's rows, might close it, and neither was tried.

## What the tests found

- The first oracle added floats, and so took the exact sums of 64-bit integers for wrong.
- With 21 watches that resumed after their tides were swept, some were not reset within 20 s. Each took all 32 fetches, twice, to learn that the tides were gone.
  Now a round that has rivals asks for its first tide alone.
- Of the 11 bugs in `dashboards.bugs`, nine broke a random run within nine seeds. The two about own writes escaped 60 seeds, and are caught by a scenario.
