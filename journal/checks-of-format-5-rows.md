# Checks of format 5: rows, keys and files

An independent test of [checked deletes](checked-deletes.md), [the one order](one-order.md), [delayed writes](delayed-writes.md) and the changes to the tools. It used real processes, and debug builds of 964d1890 and 29d3d10f.

## What it found

| Find | State |
|---|---|
| A library got `row_deleted` needlessly after a busy event loop. | [Fixed](bugs/late_answer_dates_a_key_early.md) |
| An overruled write with `if_exists` erases half of a plain write. | [Open](checked-deletes.md#every-such-delete-has-an-intent) |
| If a write tests one row with `unchanged_since`, its delete of another row spares concurrent writes too. | That is rule D6. The manual now says so. |
| A delayed `unset` or `remove` gets `row_deleted`, although it could bring no row back. | Left: it is as documented. |
| One cell such as `+1.4155551234` makes a CSV column of telephone numbers a column of numbers. They lose their `+`, with no note. | Left: it is as documented, and a longitude looks the same. |

## What held

**Seven random runs** of 50 to 120 s had three replicas in three regions, and two compactors with `--expire`. Two had one bucket, two had mirrors and three had a quorum.
All had slow replicas. Some had rows of 190 kB, a killed compactor, clocks that were 1 s off, or one region 40 s ahead. Whether that began an era was not checked.

| Check | Count |
|---|--:|
| Saved writes: plain, keyed, with `if_exists`, deletes, and checked deletes, unsets and `unset_counter` | 13,966 |
| Checked deletes in a table where each saved add, `incr` and new register had to be in the last row, or in the read of such a delete or `unset_counter` | 881 |
| Scans in which no write had won by half, and equal versions had equal rows | 5,978 |
| Queries that equalled the scan at their version | 3,834 |
| Replays of `changes --lost` between tides or snapshots that gave the rows of `export` | 154 |

In the end a watch, a new replica and `export` had the same rows, and `verify` passed. With one bucket, so did a restored backup. `revert` gave a snapshot's rows, but for one whose deadline had passed, as documented.
The same script finds lost writes in 15 of 24 rows with the program of 4b6f65b7, and 56 wrong rows in its replays.

| Directed test | Result |
|---|---|
| The released Python library across `upgrade`, in each layout, with one unlimited and two limited tokens | Every old key gave its first answer, and every counter was right. Old session tokens were taken, also joined, and also after a kill. |
| A whole and a partial restore of those receipts | No write counted twice. |
| Six files of the released clients' own tests, with Python and TypeScript | All 63 passed. The released Rust library was not run. |
| A delete, and then a write by another session, at replicas whose clocks were 0, 1 or 5 s off | No refusal in 600. |
| Bounds on registers, from `-0` to `1e99999999999` | All 324 agreed with exact decimals. |
| A scan of 19 MB by the released library, in both directions | Every row came. |
| 580 idle reads, a paused gatherer and a cut | None was needlessly `stale`. The highest `age_ms` without `stale` was 1,984. |
| 13 CSV files: joined keys, numbers and headers | No two keys collided. Doubtful headers were refused. |
| A plain export of a database with a plain key, as a file, gzipped and on stdin | `import` wanted `--forget-keys` each time. |
