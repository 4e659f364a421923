# A million row writes a second

## The roofline

A row write of the benchmark's kind has 2.5 operations, and about 230 bytes of JSON. It takes 12 to 16 bytes in a tide.
The floors are estimates, from one pass over the bytes, one sort and zstd at level 1.

| µs of CPU for one write | Floor | Before | Serial part at a million a second |
|---|--:|--:|---|
| The writer | 0.5 | 5.7 | None, since writers are many |
| The gatherer | 0.5 | 4.3 | The term's loop, which hashes each row once |
| Folds and merges | 1.5 | 5 to 8 | A fold had three key ranges, and each merge has one |
| A replica with `--hold auto` | 0.09 | 4 | Its one thread for folds |

That is about 17 cores in all, so the walls were the serial parts and not the sum. The profiles are flat: no function has over 7%.

## What each change gains

The first two were measured on one thread, with 3 million writes in batches of 100 and 60 tides. The machine was busy, and each is one pair of runs side by side.

| Change | Before | After |
|---|---|---|
| The encoder finds each write's effective operations once, and not once for each key range. The tide's bytes are the same. | 3.86 µs | 3.31 µs |
| Above the bottom run, a row that one layer has is copied without decoding, if it would keep its contexts. Files grow by 0.2%. | Fold 3.42 µs, merge 2.60 | Fold 2.77 µs, merge 2.03 |
| A compactor has one job for each two cores, up to 12. | Three | Not measured alone |
| A replica with `--hold auto` gives up its local snapshot once a fold has held up a tide for 0.5 s. It returns after ten calm seconds. | A full core, and it held tides back | 0.12 core |

Such a replica could download the compactor's files instead. But the compactor writes three times as many bytes as the tides have, and 300 replicas would each fetch them.
So it acts as one with `--hold hot`, and its cold reads cost a round trip meanwhile.

## Together

Eighteen writers in three regions offered a million row writes a second, in keyed batches of 100 on 20 million rows. One more replica had `--hold auto`, and the writers `--hold hot`.
The machine was quiet and had 32 cores, of which 9 stayed idle. The store was `cloud`, and each row is one run. No checked answer of the first was wrong.

| Layout | Seconds | Saved a second | Visible p50 / p99, ms | The compactor's cores | Runs |
|---|---|--:|---|--:|--:|
| One bucket | 6 to 30 | 915,000 | 796 / 1,039 | 8.8 | 13 |
| One bucket | 36 to 60 | 917,000 | 804 / 1,048 | 10.1 | 17 |
| A quorum | 24 to 40 | 870,000 | 824 / 1,141 | 8.9 | 10 |

**That misses a million, and a p99 of 1 s.** The rest were refused as `overloaded`. Ten minutes were not run, and the number of runs was still rising.
An earlier build saved 623,000 to 666,000 with a p99 of about 6 s, on ten cores and with writers that copied their writes. So the two do not compare directly.

## The next walls

1. **A writer's memory.** Writes that wait for a tide may take 32 MiB by default. By arithmetic a far writer then stops at about 45,000 a second, which would explain the refusals. Twenty-four writers should fit.
2. **One merge runs on one thread,** at about 500,000 rows a second. Several merges run at once, but runs pile up behind the largest. Its key ranges could be written side by side.
3. **Cells are still joined as rows** wherever two layers have a key, and in the gatherer. That is most of the distance to the floors.
