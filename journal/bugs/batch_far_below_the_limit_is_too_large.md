# A batch of 33 MiB was too large

**How it showed.** A batch read of 1,000 times one row with 5,000 short members got 413, although the manual allows about 128 MiB.

**Cause.** The limit was compared with the rows' memory, in which each member takes 24 bytes more than its text. The memory that a read is charged also counted that overhead twice.

**Fix.** The limit goes by the size of the JSON, as that of a row does. A row is charged its memory once and its JSON once.

**A second case.** A batch may take 640 MiB of memory, and holds each different row both as it is stored and as a value. 8 million members in 1,000 different rows exceed that, with an answer of 61 MiB.
A higher bound would let one small request take gigabytes. So a server reads such a batch again in eight groups, at one version, and encodes and releases each before the next.
That also delays the answer to a batch that really is too large. `testing/known-bugs/fixed/batch_of_short_members_is_too_large.py` tests it.

**A third case.** A batch whose time ran out in that second pass still got `too_large`, which no client repeats. Nobody knows its size then, so it now gets `timeout`. `fixed/slow_batch_is_called_too_large.py` tests it.

**Test.** `a_batch_is_measured_by_its_answer_and_not_by_its_memory`.

**Cost.** None: the bound on memory is the same.

**Found by** an independent test of the core.
