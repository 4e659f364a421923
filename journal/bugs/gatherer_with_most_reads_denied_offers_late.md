# A gatherer with a few lucky reads made offers too rarely for a far standby

**How it showed.** In the random run `partial` 500107, 80% of the gatherer's reads of the logs were denied, and its only standbys were in Sydney. A strong read timed out.

**Cause.** Each lucky read to the end of a log interrupted the offers, and a far replica needs several in a row.

**Fix.** For 10 s after an offer, trouble that returns counts at once.

**Test.** `a_gatherer_with_a_few_lucky_reads_…`. Over its 40 seeds, the median time until a replica gathered fell from about 80 s to 14 s.

**Cost.** If the reads of every process fail that often, more tides are offers, and each of those delays the next by a second.

**What is left.** The slowest of those seeds still took 32 s. Tides go on meanwhile, but drains are slow.

**Found by** a random simulation.
