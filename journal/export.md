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

The tides are read to a free slot, which a later manifest must confirm. They are folded into SSTs
on disk 256 at a time, so that hours of them after a dead compactor do not fill the memory.

`verify` uses the same chase, and so ends having checked every file of one manifest.

## Writes that are saved but in no tide

The first export stopped at the newest tide. A write is saved before it is gathered, so with the
gatherer dead an export left saved writes out, and exited with 0.

| Option | Verdict |
|---|---|
| Wait for a drain, as a strong read does | It needs a live gatherer and the right to write. A backup is most wanted when nothing runs. |
| Become the gatherer | It needs the right to write, and disturbs a healthy database. |
| After the tides, probe each log until a 404 | Under load, segments have seen tides later than the current one, and a 404 may be a swept slot. Each case needs a retry, which can lose the same race again. |
| **List the logs first, then read the tides, the listed segments, and the tides again** | Chosen. The listing fixes the work, so it ends. The first pass over the tides has all that a listed segment has seen. The second includes every slot that was swept meanwhile. |

The second pass must read the tides, and not only the manifest:

1. The export lists a log that ends in a seal.
2. A tide retires the log, and the owner deletes its seal. No manifest has that tide yet.
3. The owner's delayed PUT, whose write was reported as refused, lands in the free slot.
4. The export reads that slot, and would include a refused write.

The segments that remain are gathered in memory as one more tide, which is never stored. The cost is
one listing of `logs/`, a request for each 1,000 segments that are not yet swept.

Three replicas in three regions took writes from 24 clients at the standard latency, with
`--snapshot-every 1s --keep 0s`. Before the change, four of six exports under that load lacked 7 or 8
writes that had been reported saved. With the compactor killed 2 s before the replicas, the export
lacked 267 of 1,124. After the change, none of the seven exports lacked any, and none had half a write.

## Knowing that a backup is whole

JSON Lines that are cut at the end of a line are still JSON Lines, and such a backup restored as a
intact database. A trailer alone does not help, since its absence looks like plain input. So
`export --to` writes a header that promises a trailer. A cut inside the header leaves a prefix of
its first bytes, which is refused too. A cut to zero bytes looks like the export of an empty
database, so `import` now refuses empty input; importing nothing never did anything. A checksum in a
second file was rejected, because the two get separated and a pipe carries only one.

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
| `verify` from us-east, and from Sydney | 8.0, 15.2 | Intact | 53, 256 |

The tests go further at a small size: with nothing kept at all, each export must equal exactly the
writes that its version vector includes.

## A wrong guess

The first exports used only 7 of the 32 cores, and the blame fell on handing each piece to a new
blocking task to be written. One writing thread made no difference that could be told from noise
(18 and 27 s, against 23 and 28 s). The machine was simply busy: pieces must come out in order, so one
descheduled thread holds up all. With cores to spare, 30 of them were running.
