# One customer's small write made every replica discard its index

**How it showed.** 1,000 rows had 60 kB of nested JSON in an indexed field. One write changed their other indexed field. The index was discarded for a slow disk, and other customers' queries failed.

**Cause.** A value was parsed again at each of up to 32 levels. And the time allowed for a tide's changes ignored their size.

**Fix.** The encoder reads each byte once, and gives the same bytes as before. The time allowed grows with the entries that have been made, so only a lack of progress discards an index.

**Test.** `testing/known-bugs/fixed/one_customers_write_discards_the_index.py`.

**Left.** The tide still waits while its entries are made, and they are all in memory. That is `small_writes_blow_up_index_memory`.

**Found by** an independent test of access.
