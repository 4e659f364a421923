# One token could keep the turn for huge answers

**How it showed.** While one token left a page of 30 MB unread, another token's page of that size got 429, whatever its timeout.

**Cause.** Only one answer of over 24 MiB exists at a time. Its client has 10 s to read it, but a request gave up its place in the queue after 1 s.

**Fix.** One request of each token keeps its place until its own timeout, and holds no memory meanwhile. A token's further requests queue behind that one, for 1 s as before.

**Tests.** `fixed/one_token_keeps_the_turn_for_huge_answers.py` and `a_huge_answer_waits_for_only_one_of_another_token`.

**Cost.** Such a request learns of an overload only at its timeout.

**An answer that is not read at all.** The default timeout is shorter than those 10 s. So while memory is short, a client that takes nothing of an answer of over 16 MiB for 2 s is disconnected. One that would finish in 10 s at a steady rate is never silent for so long.
`fixed/unread_huge_answer_outlasts_anothers_timeout.py` is the test.

**Pages.** A page of a scan or a query now ends at an eighth of the budget, 8 MiB, so it needs no turn. To end it just under 24 MiB would not do, since a read that runs out of room reserves twice what it had. `fixed/slow_page_outlasts_anothers_timeout.py` is the test.

**A slow reader** of a batch or a row kept the turn for 10 s, until [such answers were spooled](slow_huge_answer_outlasts_anothers_timeout.md).

**Found by** an independent test of access.
