# Exporting and verifying a database that will not hold still

## The problem

An export must be of one version. But readers pin nothing:

1. The export reads a manifest, and starts to print its rows.
2. Whoever reads the output stalls for a minute.
3. The compactor merges the runs, and `keep` seconds later deletes the old files.
4. The export needs one of them. The newer manifest has the same keys at a later version, and the
   old version cannot be worked out from it.

## Options

| Option | Verdict |
|---|---|
| Go on from the newer manifest | It mixes versions, and tears writes that span several rows. |
| Let the export pin a manifest | A killed export would hold files for ever, unless pins expire. And it would need to write to the bucket. |
| Print straight from the bucket, and fail on a 404 | Kept as `--direct`, for a quiet database or a small disk. With `keep` at 2 s, writes coming and a stalled reader, it failed as expected. |
| **Copy a whole version to the local disk, then print** | Chosen. The copy is compressed, a seventh of the output's size, and its speed does not depend on the reader. |

The copy itself can outlast a manifest. But a file never changes under its name, so what has been
copied stays good for each later manifest that names it. The export *chases*: it reads the newest
manifest, fetches the files that it lacks, newest run first, and frees those no longer named. Each
round has only the compactor's output of the round before to fetch, so the rounds shrink for as long
as the export downloads faster than the compactor writes. After 100 rounds it gives up and says so.

The tides are read to a free slot, which a later manifest must confirm. They are folded into tables
on disk 256 at a time, so that hours of them after a dead compactor do not fill the memory.

`verify` uses the same chase, and so ends having checked every file of one manifest.

## Measured

40 million rows (1.64 GiB stored, 11.9 GB of JSON), release build, single runs on 32 cores shared
with other work. The load is the machine's one-minute average at the end of each.

| | Seconds | CPU seconds | Peak resident | Load |
|---|---|---|---|---|
| `export`, idle database, no latency | 6.6 | 148 | 729 MiB | 30 |
| The same, three runs on a busier machine | 18 to 27 | 142 to 145 | 677 to 714 MiB | 73 to 202 |
| `export --direct` | 12.7 | 139 | 784 MiB | 35 |
| `verify` | 4.2 | 64 | 1.1 GiB | 49 |

Then with a real compactor and two replicas taking about 60,000 increments a second on random rows,
at `--snapshot-every 1s --keep 2s` and the standard latency. Each write's increments sum to zero, so a
torn write would show in the sum over the export.

| | Seconds | Result | Load |
|---|---|---|---|
| `export` from us-east, its reader stalled for 25 s | 84 | Every row; sum 0 over 1.3 million changed rows | 222 |
| `export` from Sydney | 59 | Every row; sum 0 over 7.1 million changed rows | 313 |
| `verify` from us-east, and from Sydney | 8.0, 15.2 | Sound | 53, 256 |

The tests go further at a small size: with nothing kept at all, each export must equal exactly the
writes that its version vector includes.

## A wrong guess

The first exports used only 7 of the 32 cores, and the blame fell on handing each piece to a new
blocking task to be written. One writing thread made no difference that could be told from noise
(18 and 27 s, against 23 and 28 s). The machine was simply busy: pieces must come out in order, so one
descheduled thread holds up all. With cores to spare, 30 of them were running.
