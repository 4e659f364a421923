# A place that was emptied twice cost a saved write

The refill gave a place only the twin of a segment. The counters sorted after the twins, so a second deletion in order of key took that twin while the place still counted.

**The fix.** The marks sort before every other key, and [no server refills a place](../replacing-places.md).

**The tests** are `a_deletion_in_order_of_key_takes_both_marks_first`, and the scenario `a_place_that_is_emptied_again_during_its_replacement…`. An independent test found it.
