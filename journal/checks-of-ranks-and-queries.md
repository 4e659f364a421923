# An independent test of ranks, queries and checked deletes

An independent test tried `23a3b234` on real processes, for about twenty minutes, on a busy machine. It lost no saved write, and got one wrong answer.

## What it found

**`changes --from NAME` can leave out a write that uncovers a hidden rank** ([test](../testing/known-bugs/fixed/changes_misses_an_uncovered_rank.py)). Rank 9 hides a late rank 5, which a snapshot has ahead of the tides.
Before gathering goes on, a plain `set` replaces rank 9. The command takes what the snapshot's writes asked for off what all writes asked for. Both winners are the rank 5, so it never compares the rows.
It showed in 8 of 8 runs, and in 4 of 5 if the rank was lowered instead. It did not show without the late update, with a gatherer, or in 3 runs in which every process was killed.
It is fixed: the command now compares every register that a later write has touched.

With the default `history` of 0, `changes` fails at the first ranked write, even one that is 3 s old. It lists other rows of the same tides. The manual allows that, and now says so. The changelog tells users to set `history`.

## What held

The faults were kills, stops, pauses and cut links of replicas, and restarts of the compactors.

| Tried | How often |
|---|---|
| Ranked and plain writes, unsets, deletes and conditions in three regions. Some rows had an exact model. | 4 runs, one on a quorum and three with faults: 9,772 saved writes |
| Pages, sums and groups in both directions, against a scan at the same version | 12,288 answers in those runs |
| Live queries and sleeping watches, against a scan after each round | 1,380 comparisons in those runs |
| `changes` replayed between exports, and `revert` | 15,459 lines, in three of those runs |
| The same queries on 120,000 rows, with restarts and a limited token | 1,157 answers, and 120 comparisons of live queries |
| Live queries whose log overflows, with slow listeners, emptied disks and 6,867 broken streams | 2 runs: 776 comparisons. Only 2 streams were reset. |
| A checked delete against a plain write, `if_exists` or `not_deleted_since`, with faults | 3,359 races, 1,523 of them on a quorum |
| Replacing a rank that was just saved elsewhere, with each kind of token, key and condition | 720 writes, and 800 conditional ones that raced |
| Large rows with ranks, through compaction, a backup, `import`, `load`, `restore`, `revert` and digests | Once |
| Ranks in `_expires`, extreme ranks, odd values in a live query, a revoked token, and an upgrade from format 4 | Once each |

A first run of 1,415 races had a wrong check, and is not counted. It called 32 writes lost whose row the delete did not test. The check now lets a delete take such a write out, if that was answered first.

It did not try mirrors, lost objects or wrong clocks, nor the TypeScript library or the Rust library's live queries.
