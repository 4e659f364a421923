# Two slow readers with one token ended each other's huge answers for ever

**How it showed.** Two clients shared a token, and each needed 20 s to read an answer of 40 MB. They tried again after a failure, and neither ever got its answer.

**Cause.** A token has one [huge answer on the disk](slow_huge_answer_outlasts_anothers_timeout.md). Its next one ended any that was 10 s old, even if the client was reading it.

**Fix.** The 10 s count from the last block that the client asked for. The second client gets 429 until the first has finished.

**Test.** `a_client_that_reads_steadily_keeps_its_answer` in `crates/http/src/spool.rs`.

**Cost.** A client that reads 1 MiB every 10 s keeps its own token's turn, and no other's.

**Found by** an independent test of the clients.
