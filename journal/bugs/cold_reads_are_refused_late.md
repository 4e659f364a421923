# On a throttling store, some cold reads waited half a second to be refused

**How it showed.** `cold_reads_leave_room_for_tides_when_the_store_throttles` failed 3 of the seeds 100 to 999.

**Cause.** There were two. Reads queued behind one fetch of an index, and met the rate limit only when they asked for
their blocks, so a hundred were refused late and together. And the retries of a throttled fetch do not pass that limit. They came
after 100 ms, when the store was still full, and multiplied the 503s of each overshoot.

**Fix.** While the rate is limited, four reads may wait for an index, and the others are refused at once. During a shortage, a
throttled fetch is retried once, after 500 ms.

**Test.** That scenario, unchanged, on those seeds. Its own six seeds passed before too.

**Cost.** A cold read that meets a 503 during a shortage takes 400 ms longer. Not measured on real processes.

**What is left.** 1 of the 900 seeds still fails, with 63 late refusals where 59 are allowed. The likely cause is that reads
which queue for an index just before a limit begins are still refused late.

With the freshness probes merged, 3 of the seeds 100 to 459 fail. Seeds 381 and 408 have 92 and 80 late refusals. In seed 100 the far
replica really is 3 s behind, 4 s after the throttling began, and so refuses a write. None gives a wrong answer.
