# The balancer hid that a client had left

**How it showed.** A write waited at a paused replica, its client disconnected, and it was still saved.

**Cause.** HAProxy kept its own connection to the replica open.

**Fix.** `option abortonclose`. The file also has `hard-stop-after` now, since a watch would keep an old HAProxy alive after a reload.

**Tests.** `test_a_write_whose_client_has_left_is_not_saved`. `hard-stop-after` has none.

**Cost.** A client that half-closes its connection counts as gone, as it does at a replica.

**Found by** an independent test of the clients.
