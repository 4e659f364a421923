# A rollback of 14 s left no trace after a compactor's crash, and a write was lost

**Found by** an independent test of the quorum. A review of the design found the cases without a compactor and with a bucket down.

**How it showed.** A compactor crashed, and its successor gathered within seconds. One bucket was rolled back by the next 14 s, and went on counting. With another bucket down, strong reads missed a saved write, which was then gone for good.

**Cause.** Only the holder of an epoch raised the marks, and a successor claims the epoch after 24 s. No round was made either while any bucket was down, and each waited twice for the slowest.

**Fix.** Every compactor makes rounds, and so does a replica that gathers. A round takes one round trip. Without the third bucket it raises a count of the pair, which cannot hide what the third has recorded (rules Q27b to Q27d). [The design](../quorum-outages.md) has the options.

**Tests.** The three scenarios `a_rollback_leaves_a_trace…`, the tests `rounds_between_two_places…` in `places`, and the model `marks`. The planted bugs are `nobody_keeps_marks`, `all_or_none` and `two_raise_counters`.

**Cost.** By the code, each standby compactor sends six more GETs every 2 s, and a replica that gathers six PUTs. After an outage, a mark is a few bytes longer.

A quorum now stops if one bucket is rolled back while another is destroyed, as its manual always said. Before, it went on, since it saw nothing. `repair --accept-loss` ends the stop.
