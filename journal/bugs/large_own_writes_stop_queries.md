# Queries failed after a write that changed much of an index

**How it showed.** A cut-off replica answered every query with `overloaded`, after one write had moved 400 entries of 60 kB. A steady stream of such writes could do the same without a fault.

**Cause.** A query held all the changes of the replica's own writes. Since [an earlier fix](small_writes_blow_up_index_memory.md), it waited for a tide if they had over 32 MiB.

**Fix.** The wait is gone. `Overlay` keeps only what the query needs: a number for a count, and for a page its first entries and the keys of the rows that have moved.

**Tests.** `fixed/cut_off_replica_refuses_queries_after_a_large_write.py` and `fixed/large_own_writes_starve_queries.py`.

**Cost.** Each query still reads every row with own writes within its prefix, however many there are.

**Found by** an independent test of the core.
