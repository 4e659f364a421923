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
A live query starts at about 60 µs of CPU a row, which was not traced.

| Cores of a replica, at 20 tides a second | Before (at a load of 60) | Now |
|---|--:|--:|
| No watch | 0.016 | 0.016 |
| 5,000 idle watches | 0.88 | 0.056 |
| 5,000 idle live queries | | 0.047 |

What a live query adds to the lookups of a table with heavy writes was not measured.

## What the tests found

- The first oracle added floats, and so took the exact sums of 64-bit integers for wrong.
- With 21 watches that resumed after their tides were swept, some were not reset within 20 s. Each took all 32 fetches, twice, to learn that the tides were gone.
  Now a round that has rivals asks for its first tide alone.
- Of the 11 bugs in `dashboards.bugs`, nine broke a random run within nine seeds. The two about own writes escaped 60 seeds, and are caught by a scenario.
