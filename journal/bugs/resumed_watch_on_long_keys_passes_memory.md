# Resumed watches of long keys took a replica far past its memory

**How it showed.** Eight shards that resumed 450,000 keys of 256 bytes took a replica with `--memory 256MiB` to 795 MiB.

**Cause.** A round took each key for 5 bytes, and always took whole lists.

**Fix.** A round reads the packs' indexes first, and takes as many lists as fit in its size. If the first is too large, the round ends at a key, and the next goes on there. The bookmark moves when the last key is reached, to the lowest tide that those rounds have covered. The peak is now 74 MiB, in one run of a test build.

**Test.** `fixed/resumed_watch_on_long_keys_passes_memory.py`, and `watches_miss_no_key_when_their_rounds_do_not_fit_in_memory`.

**Cost.** More round trips for long keys, and some indexes are read more than once.

**Found by** an independent test of the limits.
