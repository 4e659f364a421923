# Staying within `--disk`

## The problem

The block cache and the local snapshot each planned their own size, and nothing added them up. An
assertion in the simulated disk failed within the first three random runs. Reading the code showed five
causes:

- When a replica changed from a cache to a local snapshot, the cache's pages stayed.
- The local snapshot was weighed only after a fold or a merge had written its files.
- Replaced files that a reader still used were not counted, and stayed until the next fold.
- Evicting a page cancelled its write if that was still running, and with it the delete of an earlier
  page, which then stayed until a restart.
- No listing shows a file that a killed process left under a temporary name, or one of an older
  format, so those stayed for ever.

## The choice

Larger margins would have made it rarer, but no margin covers a fold on a small disk. So every write
passes through [one quota](../crates/replica/src/cache/quota.rs), which refuses what does not fit. Both users
already survive a full disk: the cache misses, and the local snapshot is given up for a while. The five causes
are fixed too, so that refusals are rare. A local snapshot whose merge is refused while readers still hold
replaced files waits for them.

Writes and deletes take turns, and one that is cancelled still runs to its end before the next. A
write to a file goes on when its future is dropped, so otherwise a delete could overtake it.

The quota counts the sizes of files, and not the file system's blocks. `--hold all` has no quota: it
promises every row.

## Results

With `--disk 16MiB`, a database was grown to about 24 MB, read, and then mostly deleted. The replica's
files reached 21.5 MiB before, and 15.5 MiB after. The simulated disk now fails any run that exceeds it.
