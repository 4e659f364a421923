# `repair` brought a deleted row back and lost saved writes, and named none of them

**How it showed.** In the script `repair_revives_deleted_rows`: two tides were lost with their copies, and everything else was intact.

**The cause.** `repair` gave up every later tide too, and with them their keyed writes and the order of their writes. Its plan had only a count.

**The fix.** Each remedy that gives up tides, or the order of writes, names every row that is written in what it gives up. Some of those rows do not change.

**The tests** are `the_writes_of_tides_that_cannot_be_rebuilt_are_gathered_again` and `the_rows_of_a_tide_of_another_chain_are_named_before_it_is_deleted`.

**The cost.** The plan reads those objects once more, and can be long. Not measured.

**Changed tests.** Three tests that compare a remedy now also compare its rows.
