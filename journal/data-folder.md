# Whose the data folder is

A starting replica deleted every file under `DATA/cache` that it did not recognise. With `--data .` or
`--data /var`, those were other programs' files. A second replica on the same folder deleted the first
one's copy of the rows, which showed only when the first was cut off. The local store had the same fault
with `log` and `blobs`, and `dev` with `env` and `logs`.

| Option | Why not |
|---|---|
| Refuse any folder that is neither empty nor marked | It needs exceptions: `lost+found`, a token file, a volume's own files. A program that later creates `cache` in a marked folder still loses it. |
| Keep `cache`, and refuse it if it has no mark | A cleaner of old files may delete the mark, or an operator the whole folder while the replica runs. The next start would then refuse its own cache, and a disk is meant to be disposable. |
| Delete only files with Tidemark's names | Files of an older format would stay for ever, outside the quota. |

So the replica's folder has a name that no other program uses, `tidemark-cache`, and a replica is never
refused for what its folder holds. The store's files are not disposable, so there the second option is
right, and `dev` uses it too. Every role locks its mark with the operating system's lock, which ends with
the process. A file with a process id would have to be judged stale after a crash.
