# Importing 400 million rows

## The problem

The rows come in any order, perhaps 120 GB of them through a pipe, and must end up as sorted
snapshot files. They do not fit in memory, the disk at hand may be little larger than the finished
database, and a failure at any point must leave the database empty.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Write the rows through replicas | At 30,000 writes a second it takes nearly four hours, and is not all or nothing. |
| Deal the rows into key ranges, and sort each range in memory | The ranges must be chosen before the input is seen. A pipe cannot be sampled, and sorted input would fill one range. |
| Upload each sorted batch as a run, and let the compactor merge them | A read would meet hundreds of runs, and a duplicate key would go unnoticed. |
| **Sort batches on every core, then merge by key range on every core** | Chosen. The ranges are cut afterwards, from the first key of every spilled block, so the order of the input hardly matters. |

Spills hold rows in their stored encoding, compressed in columns as a snapshot file is, with the
line number of each. A duplicate therefore shows up in the merge, with both its lines.

All spills share one file that has no name. It needs one descriptor, and SIGKILL leaves nothing
behind. As ranges are uploaded, holes are punched in it, so the spills shrink while the bucket grows.
That works on Linux; elsewhere the space comes back at the end.

## All or nothing

An import behaves as a compactor that runs once: it claims an epoch, names its files by it, and
publishes them with one compare-and-swap. Every replica and compactor marks the manifest as opened
before it relies on it, which makes that swap fail.

A swap that reports failure may have collided with its own earlier attempt. The file ids are random,
so finding one in the manifest settles it. One case stays open: the answer is lost, *and* a compactor
starts and rewrites the snapshot before the import looks again. The import then says that it does
not know, and deletes nothing.

## Measured

40 million rows of 296 bytes (11.9 GB of JSON, 1.64 GiB stored), piped from a generator into a
release build, with a local store that adds no latency. Single runs on 32 cores that were busy with
other work: the load is the machine's one-minute average at the end of each.

| Order | `--memory` | Seconds | Rows a second | CPU seconds | Peak resident | Peak temporary | Load |
|---|---|---|---|---|---|---|---|
| Scrambled | 4 GiB (default) | 15.8 | 2.5 million | 234 | 3.4 GiB | 1.91 GiB | 64 |
| Sorted | 4 GiB | 13.0 | 3.1 million | 201 | 3.4 GiB | 1.68 GiB | 94 |
| Scrambled | 256 MiB | 41.7 | 0.96 million | 228 | 365 MiB | 1.85 GiB | 72 |

Temporary space peaks at 1.02 to 1.17 times the stored size. Scrambled input takes more, since the
keys in a spill share less and its line numbers are noise.

## A wrong guess

A file being built was budgeted at two and a half times its size, and kept at 32 MiB whatever the
memory. With `--memory 256MiB` that reached 426 MiB resident, and left room for only two ranges at
once. The budget is now three and a half times, and with little memory the files are smaller. A small
`--memory` is still overshot, by 43% above, so take it as a guide and not as a limit.

## `remember` in a backup

A restore turned `--remember 7d` into the default hour, and nothing showed it. The backup's header now has
the setting, and the import applies it, also if there are no rows. It replaces whatever `init` was given,
since the manifest does not say whether that was chosen or was the default. The other three settings
change no answer that an application gets, so a backup leaves them out.
