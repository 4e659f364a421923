# A tide with an old date hid a delete from a late write

**How it showed.** In a quorum whose gatherer's bucket was 10 s behind, a late write brought back a row that was deleted 4 s after the key's time.

**Cause.** The check of delayed writes skipped the tides whose date was 2 s before the key's. That date is the gatherer's reading of its own bucket's clock, which may be wrong or old.

**Fix.** A tide is skipped only if its latest write, which the header has, is that old too.

**Test.** `an_old_date_does_not_hide_the_writes_of_its_tide`, and `fixed/one_buckets_slow_clock_lets_a_delayed_write_revive_a_row.py`.

**Cost.** None.

**Found by** an independent test of the core.
