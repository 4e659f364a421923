# A step of the client's wall clock misdated a key

**How it showed.** A client's clock was corrected by two hours while its replica was paused. Behind a proxy, its next write failed.

**Cause.** A step looks like sleep. If `/readyz` gave no answer, a library guessed that it had slept, and behind a proxy it cannot replace a key.

**Fix.** In all three libraries, a client that has lost the time asks for it [with an empty write](wrong_clock_behind_a_proxy_fails_the_write.md), and sends no key until that is answered.

**Tests.** `fixed/wall_clock_step_misdates_a_key.py`, and `test_no_key_follows_a_jump_of_the_wall_clock_while_the_replica_is_silent`.

**Cost.** One more request for each attempt, after a sleep or a step, while `/readyz` does not tell the time.

**Found by** an independent test of the clients.
