# One token could keep the turn for huge answers

**How it showed.** While one token left a page of 30 MB unread, another token's page of that size got 429, whatever its timeout.

**Cause.** Only one answer of over 24 MiB exists at a time. Its client has 10 s to read it, but a request gave up its place in the queue after 1 s.

**Fix.** One request of each token keeps its place until its own timeout, and holds no memory meanwhile. A token's further requests queue behind that one, for 1 s as before.

**Tests.** `fixed/one_token_keeps_the_turn_for_huge_answers.py` and `a_huge_answer_waits_for_only_one_of_another_token`.

**Cost.** Such a request learns of an overload only at its timeout.

**What is left.** The default timeout is shorter than those 10 s, so the request must then be repeated: `security/unread_huge_answer_outlasts_anothers_timeout.py`. Less time to read would let any token end another's slow download.

**Found by** an independent test of access.
