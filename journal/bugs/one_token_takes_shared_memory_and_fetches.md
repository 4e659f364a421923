# One token could take the memory for answers and bodies, the fetches and the streams

**How it showed.** One token asked for pages of 7.5 MB, and read none. All six reads of another token got 429. The other cases were found by reading.

**Cause.** Each of these limits had one count and one queue for all tokens.

**Fix.** A read-only or limited token gets half of each pool for answers, and five eighths of the bytes of bodies and of the HTTP/2 streams. Its further reads wait in a queue of its own.
Tokens take turns at fetching. While the store throttles, one read of each may wait, for up to 2 s: twice what one read can delay the next.

Two designs were rejected. Dropping the unread answers of the largest holder would let any token end another's slow download. Lending memory beyond the budget would break `--max-bytes`.

**Tests.** `testing/known-bugs/fixed/one_token_takes_the_memory_for_answers.py`, the unit tests of `fair_pool.rs` and `fetches`, `the_watches_of_one_token_leave_streams_for_another`, and `the_unfinished_bodies_of_a_limited_token_leave_room_for_those_of_another`.

**Cost.** Such a token gets only half even if it is alone. Once an eighth of the streams are open, a request's token is checked twice. Counting by a connection's first token was tried, and refused other tokens' writes behind a proxy.

**What is left.**

- Only one answer of more than half a pool (24 MiB) exists at a time, since two need not fit. Tokens now [take turns at that](one_token_keeps_the_turn_for_huge_answers.md).
- Two tokens together can take both halves.
- The prefetches of watches are not shared out. That was only read. The memory for waiting writes [now is](one_token_takes_the_memory_for_waiting_writes.md).

**Found by** an independent test of access.
