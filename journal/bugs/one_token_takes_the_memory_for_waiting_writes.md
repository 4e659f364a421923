# One token could take the memory for waiting writes

**How it showed.** While tides were late, one token's large writes got another's refused.

**Cause.** That memory had one count for all tokens.

**Fix.** A limited token must leave as much free as it holds. So one gets half, and the next half of the rest. With fixed halves, two tokens could take all.

**Tests.** `fixed/one_token_takes_the_memory_for_waiting_writes.py` and `only_a_token_without_limits_can_take_the_rest`.

**Cost.** Such a token gets only half even if it is alone.

## The send window

The script failed again once [the send window](../flow-control.md) came, in 2 of 24 runs, and in 8 of 24 on `79223a66`. The window had one count for all tokens too.
The script passed only when the replica had been unable to pull for 3 s before the last write, which then got 503.

**Fix.** The window and its reserve for small writes are shared by max-min fairness. Another limited token counts only for what the writer would hold, and for at most half of the window.
The rule for memory would not do here: one write may overfill the window, and the window shrinks below what a token already holds.

**Tests.** The script passed 100 of 100 runs on a full machine. The last write was saved in 51, and got 503 in 49. `one_limited_token_cannot_keep_others_out` has the cause.

**Cost.** Each further token that floods can lengthen the backlog, by less each time. `many_tokens_together_keep_the_backlog_short` holds 100 of them to five windows, or two writes that are larger than the window.

**What is left.** Two tokens that each hold half of the window keep out a write of half its size. A small write is taken at once, but it is saved and shown after the earlier writes of its replica, since that has one log.

**Found by** a review of the promises.
