# One failed request could cost a write that another bucket had forgotten

**Found by** a review of the documented limits.

**How it showed.** In the simulator, one holder of a saved write loses it, and the other refuses reads of the logs for two seconds. The log ended without the write, with no alarm.

**Cause.** A decision left out a place as soon as one request to it had failed. A place that had failed once also counted as down for up to 15 s, if nothing had asked it since.

**Fix.** The decision asks again, and the place is down only once failures lie 2.5 s apart. An outage that no request has met for 3 s is forgotten (rules Q2c to Q2e). See [the design](../quorum-outages.md).

**Tests.** `one_failed_request_does_not_make_a_place_down` and `an_outage_is_waited_for_once…` in `places`, and `a_holder_that_fails_for_two_seconds_is_not_left_out`. The planted bugs are `one_failure` and `old_outage_counts`.

**Cost.** A bucket that refuses at once is now waited for as long as one that hangs: 2.5 s from a process's first failed request. Each decision in that time sends it up to five retries.
