# A large page was held in memory twice

**How it showed.** A page of 57 MiB made a replica with limits of 32 MiB grow by 163 MiB.

**Cause.** The page was collected as values, and then encoded into one growing buffer.

**Fix.** Scans and queries encode each row as they meet it, into chunks that are sent as they are. The replica now grows by 75 MiB. A client's time to read covers all of an answer's chunks.

**Tests.** `testing/known-bugs/fixed/large_answer_takes_twice_its_size.py`, `the_chunks_are_the_json_of_the_rows`, and `the_time_to_read_covers_a_whole_answer_but_only_one_chunk_of_a_stream`.

**Cost.** Rows of under 2 MiB are encoded on the serving thread, also in a large page.

**Batches.** A batch held its rows as stored, as values and as one growing text. It now drops each row once it has the next form: 57 MiB of cold rows take 114 to 140 MiB, and took 207.

Samples of the process's size showed that it doubled while the rows were encoded, although each was freed: the allocator did not reuse their space for the larger chunks.
A batch's long rows are now encoded only as they are sent, at the cost of a pass that counts their bytes. The same batch takes 83 to 91 MiB in 24 runs (`fixed/large_batch_is_held_twice.py`).

**Still open.** The batch is held whole, at about 10 MiB plus 1.3 times its size, and one large row is held twice. Fetching the blocks in four rounds gained nothing (114 to 130 MiB, and later 85 to 88), nor did the allocator's settings for purging and huge pages. Reading every large batch [in groups](batch_far_below_the_limit_is_too_large.md) would
bypass the row cache, and take eight times the round trips, so far or cut-off replicas would fail reads that they now answer. `testing/known-bugs/stops/large_batch_takes_several_times_its_size.py` shows it in some runs.

**Found by** a measurement of the memory for answers.
