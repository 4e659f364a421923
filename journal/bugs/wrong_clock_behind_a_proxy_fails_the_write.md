# Behind a proxy, a client with a wrong clock failed its first write

**How it showed.** With a clock two hours behind, the write ended as `KeyExpired` if `/readyz` took over 0.25 s or the first replica was down.

**Cause.** A library asked one replica for the time, once and briefly, and relied on replacing a misdated key. Behind a proxy it [must keep the key](../refusals-and-proxies.md).

**Fix.** Until it knows the time, a library asks its replicas in turn before each new key, and gives each as long as a first attempt, up to half of `timeout`. With all of it, a write at a paused replica went out too late for `test_failing_fast_still_settles_a_write_in_doubt`. Replacing the key is not safe: one that is just about `remember` old may be saved, and expire before the proxy's repeat.
The bug remains if no replica is ready at that moment, since none then tells the time. Holding the write back until one is ready would also delay clients with a right clock, and hide the replica's own error.

**Test.** `test_the_first_key_has_a_replicas_time` and `test_a_wrong_clock_costs_no_write_behind_a_proxy`, whose case with no ready replica is expected to fail.

**Cost.** A client's first write waits 1.25 s for each paused replica before a ready one, or half of `timeout` for its only replica, in place of 0.25 s. While none is ready, such a client asks each for `/readyz` before each attempt with a new key.

**Found by** an independent test of the clients.
