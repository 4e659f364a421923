# A tide with an old date could hide a delete from a late write

**How it showed.** Only by reading.

**Cause.** The check of delayed writes skipped the tides whose date was 2 s before the key's. A gatherer's reading of the store's clock can be older than that.

**Fix.** A tide is skipped only if its latest write, which the header has, is that old too.

**Test.** `an_old_date_does_not_hide_the_writes_of_its_tide`.

**Cost.** None.

**Found by** an independent test of what the core does with rows.
