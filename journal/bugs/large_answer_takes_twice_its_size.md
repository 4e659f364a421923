# A large page was held in memory twice

**How it showed.** A page of 57 MiB made a replica with limits of 32 MiB grow by 163 MiB.

**Cause.** The page was collected as values, and then encoded into one growing buffer.

**Fix.** Scans and queries encode each row as they meet it, into chunks that are sent as they are. The replica now grows by 75 MiB. A client's time to read covers all of an answer's chunks.

**Tests.** `testing/known-bugs/fixed/large_answer_takes_twice_its_size.py`, `the_chunks_are_the_json_of_the_rows`, and `the_time_to_read_covers_a_whole_answer_but_only_one_chunk_of_a_stream`.

**Cost.** Rows of under 2 MiB are encoded on the serving thread, also in a large page.

**Still open.** A batch read of up to 640 MiB of memory holds its rows three times, and one large row is held twice. Reading every large batch [in groups](batch_far_below_the_limit_is_too_large.md) would
bypass the row cache, and take eight times the round trips, so far or cut-off replicas would fail reads that they now answer. `testing/known-bugs/stops/large_batch_takes_several_times_its_size.py` shows it.

**Found by** a measurement of the memory for answers.
