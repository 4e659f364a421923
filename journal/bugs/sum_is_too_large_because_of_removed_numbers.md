# A sum was `too_large` because of numbers that were gone, and that answer had no session

**How it showed.** By reading, and then in a test with 60,000 numbers of different sizes that a later run of the index removes.

**The cause.** A sum adds up the runs block by block, and gave up for good once 16,384 of its limbs were in use. The route of queries also did not put a session on any error.

**The fix.** A sum that outgrows its memory is made again from the merged entries, in which a removed number never appears. The error has a session.

**The tests** are `numbers_that_were_removed_make_no_sum_too_long`, and the script `sum_that_is_too_large_has_no_session`.

**The cost.** A second, slower pass for such a sum only.

**Found by** an independent test of rows.
