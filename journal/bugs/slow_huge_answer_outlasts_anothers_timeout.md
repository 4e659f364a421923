# One slow reader delayed other tokens' huge answers past their timeout

**How it showed.** While one token read a batch of 30 MB slowly, another token's batch of that size got 429.

**Cause.** Only one such answer fits in memory, and it stayed there until its client had read it, for up to 10 s. A batch is of one version, so it cannot end early as a page does.

**Fix.** The huge answer of a token that must share goes to a temporary file at once, and frees its memory. Each token has one such file, or it could hold the memory with a second answer. The disk is not trusted: a write that fails or takes a second leaves the rest in memory, and each block has a checksum, so damage breaks the answer off and never changes it.

Less time to read was rejected, since any token could then end another's download.

**What is left.** Without a disk that works, or once slow readers fill the files' budget, an answer keeps its memory as before.

**Test.** `testing/known-bugs/fixed/slow_huge_answer_outlasts_anothers_timeout.py`, and the tests in `crates/http/src/spool.rs`.

**Cost.** Such an answer is written and read once, normally in the page cache, before its first byte is sent. The files take up to twice `--max-bytes`, beside `--disk`.

**Found by** an independent test of access.

**A bug of the fix.** An independent test found that one stalled client then kept its own token from all huge answers, for as long as it stayed. After 10 s without a read, the token's next answer now ends it (`a_client_that_has_stopped_reading_gives_way_to_its_tokens_next_answer`).
