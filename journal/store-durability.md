# The local store: durable before it answers

## The problem

"Saved" means "in the bucket", so a store that forgets an acknowledged PUT makes every test of
Tidemark meaningless. It must also take 3,000 small PUTs and 3,000 deletes a second while files of
tens of megabytes stream in beside them, and its conditional writes must be atomic.

## Options

- **A file for each object.** A durable create is two syncs, file and directory, which cannot be
  shared between requests, and a listing has to read and sort directories. Not built.
- **An embedded key-value store.** It brings a second compactor with pauses of its own, and large
  objects would still need files. Not built.
- **One log with group commit, and a file for each object over 1 MiB.** Chosen. The one thread that
  appends also judges conditions, so their atomicity needs no locks on keys.

How to sync was measured first, with a loop that wrote 3 KB and called `fdatasync`, for 2 s in each
case, on ext4 on a virtual disk. Times are p50 / p99 in ms.

| Meanwhile | Appending | Overwriting a zero-filled file |
|---|---|---|
| Nothing | 0.57 / 0.85 | 0.25 / 0.46 |
| 64 MiB files, synced at the end | 0.85 / 16.8 | 0.46 / 16.6 |
| 64 MiB files, synced every 2 MiB | 0.83 / 5.7 | 0.67 / 4.9 |

The guess was that zero-filled log files would shield the log from large uploads, since their syncs
write no metadata. They do not, on this disk. They save a third of a millisecond, and cost twice the
writing and a directory that is never small. What helps is syncing large files in steps. So the log
is plainly appended to, and blobs are synced every 2 MiB.

## Rules that fell out

- The index changes only after the sync, so no reader sees what a power cut could take back. A 412
  waits for the sync too, since the write that it lost to may be in the same batch.
- A start syncs the newest log file. After SIGKILL its last frame can be whole but only cached.
- A bad frame at the very end is a torn write and is dropped. A bad frame with an intact one behind it
  is damage, and the store refuses to start. Damage to the very last frame cannot be told from a tear.
- The cleaner takes only the oldest file, so it can forget that file's deletes without tracking what
  they hide. The price is that long-lived objects are copied on every lap of the log, and that the
  log can be twice the size of its contents.
- A failed sync stops all writes until a restart. That path and the one for a full disk have no test.

## Evidence

The same load checks both kinds of crash (`crates/devstore/tests/store/workload.rs`). 32 writers overwrite
and delete 1,280 keys, with objects of up to 3 MB, and race a GET against each change. Whatever was
acknowledged *or shown to a reader* must be there afterwards. The cleaner runs throughout.

- **SIGKILL** is in the test suite, ten times a run. It cannot find a missing sync, because the page
  cache survives it.
- **Power loss** was tried with the store on a virtual machine whose unsynced writes were discarded at
  each cut, and `stress outages` (an example of the store's crate) on a second machine. After 20 cuts
  under load and 377,809 acknowledged changes, nothing was lost. A build with the log's `fdatasync`
  removed ran beside it, and failed its first audit.

That machine never tears a block, and any sync there saves all directory changes. So the run says
nothing about torn frames, which unit tests cover at every byte, nor about the directory syncs, which
are only reasoned.

**The first power-loss run proved less than it seemed to.** It reported 11 clean audits for 21 cuts,
and then the build without syncs produced no verdict at all. A writer that sat out an outage in a
hanging GET carried on afterwards, which put the audit off and overwrote the evidence. Now the first
failure stops every writer. The figures above are from the corrected load.
