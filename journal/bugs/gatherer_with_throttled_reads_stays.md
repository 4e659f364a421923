# A gatherer whose reads alone get 503s keeps its role (open)

**Found by** the random runs `partial` 5109000167 and 5109000395.

**How it shows.** Half of a gatherer's GETs of logs get a 503, or all those of copies. Strong reads time out for as long as that lasts. No answer is wrong.

**Cause.** The gatherer takes its 503s for a shortage of the whole store, and stretches the gap to 640 ms. It makes no offer, since only [the 503s of its writes](lucky_gatherer_stops_late.md) are compared with the replicas' reports.

**What failed.** Counting severe throttling of reads like that of writes mended both random runs. But the test below, in which only replicas can take over, still failed 29 of 40 seeds, and 32 before.
It was not tried on a store that throttles everyone, where each needless offer stops the tides for a second, and is not in the product.

**Test.** `strong_reads_are_in_time_while_half_of_a_gatherers_reads_get_503s` is an expected failure.
