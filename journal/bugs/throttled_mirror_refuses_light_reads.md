# A few cold reads got 429 while their region's bucket throttled

**Found by** the check of the promises, in `bad-mirrors` 8201 and `bad-places` 8365.

**How it showed.** Under a light load, replicas with 64 KiB of memory refused cold reads, although they may move hundreds a second to another bucket.

**Cause.** Such a replica fetches an index for most reads. While fetches had any limit, however high, the fifth read that waited for one index was refused.

**Fix.** That read is refused only if the limit has no room for it.

**Test.** `a_throttled_mirror_causes_no_refusal_of_a_few_reads_that_wait_for_one_index`. The two runs on real processes were not traced, so they may have had another cause too.

**Cost.** Such a read counts as one more fetch than it makes.
