# Small writes took an indexed replica far past its memory

**How it showed.** Eight writes of 0.6 MB in all took a replica with `--memory 256MiB` to 1,619 MiB. They changed one small field of 8,000 index entries of 60 kB.

**Cause.** A tide's changes to an index were one batch in memory, whose size follows the rows and not the tide. Three more things grew with the entries: the rows that 16 tasks had looked up, a file's directory, which repeated every long entry, and a query's changes for the own writes.

**Fix.** `Changes` spills to runs on the disk, and merges every 32 of them. A tree keeps those apart until a checkpoint of their tide names them. A task looks up 16 rows in place of 64, and hands its entries over as it goes. A block has at least eight entries, and a directory at most 1 MiB. A query charges its own changes to the memory for answers, and beyond 32 MiB waits for the next tide.

Spilling alone gave 734 MiB, because of the directories. With all of it the peak is 367 MiB, in one run of a test build, where 512 are allowed.

**Test.** `fixed/small_writes_blow_up_index_memory.py`, and `changes_that_are_spilled_to_the_disk_count_once_across_kills`. The query's wait has no test.

**Cost.** Such a tide waits for the disk. A tide has a quarter as many lookups in flight; that was not measured.

**Found by** an independent test of the limits.
