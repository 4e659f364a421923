# Copies of a Python client made the same keys

**How it showed.** With four deep copies of an unused client, 100 increments were reported as saved, and 25 counted.

**Cause.** A key was a nonce and a counter, and a copy took both along.

**Fix.** Each key has 96 random bits of its own.

**Test.** `test_copies_of_a_client_make_different_keys`.

**Cost.** One system call for each key.

**Found by** an independent test of the clients.
