# Behind a proxy, a client with a wrong clock failed its first write

**How it showed.** With a clock two hours behind, the write ended as `KeyExpired` if `/readyz` took over 0.25 s or the first replica was down.

**Cause.** A library asked one replica for the time, once and briefly, and relied on replacing a misdated key. Behind a proxy it [must keep the key](../refusals-and-proxies.md).

**Fix.** Until it knows the time, a library asks its replicas in turn before each new key, and gives each as long as a first attempt, up to half of `timeout`. With all of it, a write at a paused replica went out too late for `test_failing_fast_still_settles_a_write_in_doubt`. Replacing the key is not safe: one that is just about `remember` old may be saved, and expire before the proxy's repeat.
If `/readyz` answers 502, 503 or 504, the library sends an empty write before each attempt with a new key, and a replica answers that with its time. If it fails behind a proxy, the real write is not sent, and the attempt counts as refused.
On a direct connection the write follows anyway, so the replica's own error shows. [A later fix](fast_clients_clock_lets_a_retry_revive_a_row.md) does the same if `/readyz` gives no answer at all.

**Test.** `test_the_first_key_has_a_replicas_time`, `test_a_wrong_clock_costs_no_write_behind_a_proxy` and `test_no_key_is_sent_to_a_proxy_before_a_replica_has_told_the_time`.

**Cost.** A client's first write waits 1.25 s for each paused replica before a ready one, or half of `timeout` for its only replica, in place of 0.25 s. While none is ready, such a client asks each for `/readyz` before each attempt with a new key.

**Found by** an independent test of the clients.
