# The example consumer rejected every message after a restore

**How it showed.** It made 951 good messages dead letters, and exited with 0.

**Cause.** The restored database answers its old session's token with `invalid`, which the consumer took for a fault of the message.

**Fix.** The example and the manual's loop give each message a session of its own. The library cannot drop the token by itself, since that would break the session silently.

**Test.** `test_a_move_to_another_database_rejects_no_message`.

**Cost.** None for the example, whose threads kept no order.

**Found by** an independent test of the clients.
