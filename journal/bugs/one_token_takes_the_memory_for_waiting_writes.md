# One token could take the memory for waiting writes

**How it showed.** While tides were late, one token's large writes got another's refused.

**Cause.** That memory had one count for all tokens.

**Fix.** A limited token must leave as much free as it holds. So one gets half, and the next half of the rest. With fixed halves, two tokens could take all.

**Tests.** `security/one_token_takes_the_memory_for_waiting_writes.py` and `only_a_token_without_limits_can_take_the_rest`.

**Cost.** Such a token gets only half even if it is alone.

**Found by** a review of the promises.
