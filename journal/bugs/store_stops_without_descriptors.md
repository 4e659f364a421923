# The development store stopped for good after running out of descriptors

**How it showed.** It answered every write with "an earlier write failed; restart the store".

**The cause.** Starting a log file opens its directory to sync it. A failure to open was treated as a failed sync. And connections and open blobs together could take every descriptor.

**The fix.** If the file or the directory cannot be opened, that batch fails, and the next tries again. The old file takes no more frames once a newer one may exist. Blobs keep
a sixteenth of the descriptors open, not an eighth.

**The test** is `crates/devstore/tests/no_descriptors.rs`. It also restarts the store and reads back all that was saved.

**The cost.** With very many large objects, more reads must open their file. A sync that really fails still needs a restart.

**Found by** the benchmark.
