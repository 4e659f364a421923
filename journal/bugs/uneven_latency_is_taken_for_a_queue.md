# Uneven latency was taken for a queue

**Found by** an independent test of [an attempt for stores that queue](queueing_store_gets_writes_refused.md).

**How it showed.** With 85% of the reads 0.3 s slower, 35 to 61% of Sydney's answers were stale, and saving took 0.77 s and not 0.31.

**Cause.** Four slow answers in a row, after one quick answer, counted as a queue that had begun.

**Fix.** Gaps follow the latency only once a queue is certain. To ignore a rise after one request has overtaken another might keep the gains. That was written, and not measured.
[A later rule](queueing_store_gets_writes_refused.md#it-came-back-since-growth-was-noticed-too-late) follows a rise of the median, which an uneven store does not have.

**Test.** `fixed/uneven_latency_is_taken_for_a_queue.py`.
