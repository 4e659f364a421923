# A first write waited twice for each silent replica

**How it showed.** With six silent replicas before a healthy one, `retry_for` ended before the healthy one's turn. It was never released.

**Cause.** The search for the clock recorded nothing of the replicas' health.

**Fix.** In all three libraries it marks a silent replica as unresponsive, and a ready one as working. Once the clock is found, the round begins again in the new order.

**Test.** `test_a_first_write_goes_to_no_replica_that_was_silent_about_the_time`.

**Cost.** A replica that takes over 1.25 s for `/readyz` is avoided until the next health check.

**Found by** an independent test of the clients.
