# The first write after a long sleep failed with `KeyExpired`

**How it showed.** A page wrote after its laptop had slept for longer than `remember`. It was never released.

**Cause.** A key is dated by a replica's last `clock` plus the monotonic time since, which stands still during sleep. Behind a proxy or in a browser, a misdated key can no longer be replaced.

**Fix.** In all three libraries, once the wall clock has gained over a second on the monotonic one, the client asks for the time again. If no replica tells it, the gain is taken for sleep.

**Test.** `test_a_key_has_the_replicas_time_after_the_wall_clock_has_jumped`. It replaces the finder's script, which also took the sleep off the wall clock. With the wall clock left right, that script passes.

**Cost.** One `/readyz` after each sleep. A pause that stops both clocks cannot be seen, and is in the README's known issues: the answer does not show whether a proxy had stored the write before that pause. `clients/stopped_clocks_behind_a_proxy_fail_the_write.py` shows the failure.

**Found by** an independent test of the clients.
