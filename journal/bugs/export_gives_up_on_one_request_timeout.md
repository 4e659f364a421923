# One `RequestTimeout` ended an export to a bucket

**How it showed.** One 400 for one part made the whole backup fail.

**Cause.** `object_store` repeats no request after a 400 or a 409.

**Fix.** The codes for a slow, short or damaged body, and for a race, count as failed requests, which it repeats.

**Test.** `a_part_of_a_users_file_is_sent_again_if_the_store_asks_for_that` in `bucket`.

**Found by** an independent test.
