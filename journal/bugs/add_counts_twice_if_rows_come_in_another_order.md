# `load --add` counted twice if the rows came in another order

**How it showed.** A second run with the same `SECOND`, and two rows swapped, doubled all 100 counters.

**Cause.** A write's key has the digest of the rows in their order, and the write's number.

**Fix.** A file with counters is sorted on the disk first, unless it is sorted already. So are a set's members. A digest that ignores the order would not do, since a write's number would stand for other rows. The previous release has other keys and no `--add`, so its loads are still finished with `--keep-counters`.

**Test.** [`add_counts_twice_if_rows_come_in_another_order.py`](../../testing/known-bugs/fixed/add_counts_twice_if_rows_come_in_another_order.py) and `rows_are_sorted_whatever_the_number_of_runs` in `crates/formats`.

**Cost.** An addition of an unsorted file counts again if a build from between that release and this fix made it, and this one repeats it. An independent test of the fix showed that. An unsorted file with counters is copied twice more, and once again for each factor of 32 beyond a gigabyte. That takes under 150 MiB of memory.

**Found by** an independent test of the operator's tools.
