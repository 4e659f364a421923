# When to merge

## The problem

At 30,000 writes a second, each ten-second fold adds a run of 6 MB to a snapshot of up to 16 GB.
Nearly half the writes are spread evenly, so every fold touches every file. Merging eagerly costs
the compactor's time, and every replica's, since each downloads the index and filter of each new
file. Merging lazily costs a GET in each cold read for every run whose filter does not fit in a
replica's 64 MB, and leaves dead rows in the bucket.

## The policy

`crates/lsm/src/plan.rs` is a pure function of the runs and two ages.

- An upper run is merged with all newer ones once they come to **1.5 times** its size.
- The bottom run is merged once the others come to **a third** of it. A tombstone counts as an
  average bottom row, so deleting everything triggers a merge although tombstones are tiny.
- Sizes miss some garbage: a small `unset` can kill a large value. So each second without writes
  also earns 4 MiB of merging, and each busy second a thirty-second of that. A small database is
  value-only a moment after the tidemark passes its last write, and 16 GB an hour later.
- Nothing is merged for the sake of dropping stable metadata until the tidemark has passed all of the run in
  question. A stuck tidemark therefore causes no work.

A merge goes across the keys in subcompactions, and each leaves a complete snapshot. It needs little
extra space, survives a crash, and lets smaller merges go first. Files that no other input has a key
in are carried over, unless they are under a quarter of the usual 32 MiB.

## Measurements

`cargo run --release -p tidemark-experiments --example upkeep -- tree --rows N` runs the real tree on a
store in memory, with writes shaped like the benchmark's. `model` in place of `tree` runs the real
planner on sizes fitted to those runs, for 12,000 folds. Amplification is the bytes of files written
over the bytes of tides folded, in whole cycles of the bottom run. An upper ratio of 0.1 is like a
levelled tree with a fan-out of ten, and 0 keeps a single upper run.

The real tree, one run each, on a 32-core machine at load 15 to 70. Cores are the wall time of its one
thread, and leave out the network:

| Rows | Upper ratio | Bottom merges | Amplification | Runs, mean (most) | Cores |
|---|---|---|---|---|---|
| 4 M | 0.1 | 10 | 5.7 | 1.9 (2) | 0.30 |
| 4 M | **1.5** | 10 | 3.5 | 2.8 (4) | 0.22 |
| 40 M | 0.1 | 1 | 9.7 | 2.7 (3) | 0.40 |
| 40 M | **1.5** | 1 | 4.4 | 4.6 (7) | 0.18 |

The model, as amplification and then runs. **Every figure for 400 million rows is modelled.**

| Upper ratio | 4 M | 40 M | 400 M | GETs in a cold read at 400 M |
|---|---|---|---|---|
| 0 | 5.7, 1.9 (2) | 35.5, 2.0 (2) | 332, 2.0 (2) | 1.7 (2) |
| 0.1 | 5.7, 1.9 (2) | 9.8, 2.7 (3) | 13.5, 3.4 (4) | 1.7 (2) |
| 0.5 | 4.2, 2.3 (3) | 5.3, 3.5 (5) | 6.7, 4.7 (7) | 1.7 (2) |
| 0.9 | 3.9, 2.5 (4) | 4.6, 4.1 (6) | 5.5, 5.5 (9) | 1.7 (3) |
| **1.5** | 3.7, 2.7 (4) | 4.4, 4.6 (7) | 5.1, 6.5 (10) | 1.8 (3) |
| 3 | 3.7, 3.0 (5) | 3.8, 5.7 (10) | 4.3, 8.1 (14) | 1.9 (4) |

| Bottom ratio | Amplification at 4, 40 and 400 M | GETs at 400 M | Snapshot over its bottom run, at most |
|---|---|---|---|
| 0.1 | 7.5, 8.5, 8.5 | 1.0 (1) | 1.1 |
| **0.33** | 3.7, 4.4, 5.1 | 1.8 (3) | 1.3 |
| 0.5 | 3.1, 3.9, 4.8 | 2.1 (3) | 1.5 |
| 1 | 2.6, 3.6, 4.6 | 2.7 (4) | 1.9 |

The GETs count the bottom run and each run whose filter does not fit. They go out side by side.

Levelling was expected to make cold reads cheaper, and hardly does: it writes 2.6 times as much to
save a tenth of a GET. Filters take memory by the key, however the keys are divided among runs, so
it is the *bottom* ratio that decides the GETs. A ratio of 0.1 is the setting to try if cold reads
prove dearer than rewriting. Upper ratios from 0.9 to 3 differ little, and 1.5 lies between.

With a replica's settings (4 MiB files, one merge at a time, files on disk), the same load on 4
million rows took 0.24 cores, and at most 18 MiB of heap beyond the tides being folded.

## Replaced files broke the bucket's bound

The bucket should stay within twice the compacted size plus the last `keep` of traffic. The snapshot
does, at 1.3 times. But at first replaced files stayed for `keep` too, and they are the traffic *times the
amplification*. At full load and the default five minutes:

| Rows | Snapshot and replaced files at their peak, over the bottom run | |
|---|---|---|
| 4 M | 6.7 (1.1 GB) | the real tree |
| 40 M | 2.8 (4.3 GB) | the real tree |
| 400 M | 2.35 | the model |

These are upper bounds. They take merges as instant, and keep even files that were never published.
At 400 million rows the difference matters: the bottom merge took 78 s for 40 million, so it would
take about 13 minutes and `keep` would hold only 40% of it, for a peak of about 1.85.

No ratio that was tried brings the smaller databases under 2. So replaced files are now kept only
while they come to less than 40% of the snapshot (or 32 MiB), and otherwise go once every replica
has had time to move on. That is safe, since readers pin nothing. The price is paid by
`export --direct`, which reads one version for as long as it runs, and on a small database under
heavy load may have less than `keep` to do it in. The default export does not depend on it.
