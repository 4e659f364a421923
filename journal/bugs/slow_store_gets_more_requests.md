# A store that stalled got up to three times its usual requests

**Found by** runs at full size, and a review of the design.

**How it showed.** While all stores stalled for 20 s, a fleet of 300 sent 112,000 GETs a second in place of 43,000, and writes took 23 s to show.

**Cause.** Each layer repeated late requests by itself, and the overload control heard only 503s. Short stalls did not count as late answers, so the gaps stayed short.

**Fix.** [One budget for repeats, and one signal of shortage](../one-budget.md). That page has the failed attempts, and what is left: the first seconds of a fault still bring more requests.

**Test.** The scenarios in `repeats.rs`, and the tests in `bucket/src/client/repeats.rs` and `gatherer/src/backpressure.rs`.

**Cost.** None was measured on a healthy fleet. Stalls of over 300 ms now stretch the gaps, until about 8 s after the last. Writes show about 0.3 s later meanwhile.
