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

At the start commit, 5,000 idle watches took 0.87 core at 20 tides a second (`experiments/queries_speed.py idle`).

## What the tests found

- The first oracle added floats, and so took the exact sums of 64-bit integers for wrong.
- With 21 watches that resumed after their tides were swept, some were not reset within 20 s. Each took all 32 fetches, twice, to learn that the tides were gone.
  Now a round that has rivals asks for its first tide alone.
- Of the 11 bugs in `dashboards.bugs`, nine broke a random run within nine seeds. The two about own writes escaped 60 seeds, and have a scenario.
