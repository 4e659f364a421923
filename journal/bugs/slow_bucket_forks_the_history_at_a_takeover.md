# A takeover left out a bucket that answered in 2.3 s, and the history forked

**Found by** an independent test of the quorum.

**How it showed.** As in [the earlier bug](takeover_leaves_out_a_slow_bucket.md), one bucket alone had the last tides. It answered every request in 2.3 s, or in 1.65 s with a tenth of 503s. The takeover began a second history, 12 saved writes were missing, and two clients won one lock.

**Cause.** A request's 2.5 s ran from the call. The read after the seal's 412 waited 0.36 s for a connection, and a retry after a 503 got only what was left. The answers to a hundred other requests did not help, since a request's own outage overruled them.

**Fix.** Each attempt has its own clock, which leaves out waits inside the process. A place is down only after two attempts, and not while it answers similar requests (rule Q2d). [The design](../quorum-outages.md#only-the-buckets-own-time) has the options.

**Tests.** `outage_tests` in `places`, `a_takeover_waits_for_a_slow_place_despite_503s_or_a_lack_of_connections`, and the row `ForgetsBesideSlow` of the random runs on a quorum. The planted bugs are `connection_wait_counts`, `other_answers_are_ignored` and `whole_operation`.

**Cost.** A bucket that fails one key and answers others holds a decision up for 10 to 13 s, where it was 2.5 s. A silent bucket with a single request in flight is down later by the delay of one hedge.
