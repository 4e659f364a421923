# A process without a place's endpoint counted its own store twice

**How it showed.** Three stores each had a bucket of one name. A replica without the other places' variables found empty prefixes in its own store, and took them for those places. Cut off, it saved 77 writes
in a second history. An export with the same omission lacked 20 of 30 saved writes.

**The cause.** A place was refused if it held another database, but counted if it held nothing.

**The fix.** Rule Q29. A place's client fails every request until its bucket has shown the database. The check is where each request gets its path, so no caller can miss it.

To a new process an emptied place looks the same. So only the sweeper, `repair` and `verify` admit an empty bucket, and only one. They first ask, with that place's variables, for the manifests of the other two. An answer
means that the variables lead to another place's store. They do not ask if the bucket has a name of its own and inherits no endpoint, as with three buckets of one cloud.

Rejected: never admitting one, since a restart of the compactors would then leave an emptied place out for good. Comparing endpoints, which have many spellings. Recording them, since they differ between processes.

**The tests.** `empty_buckets_that_wrong_variables_lead_to_make_no_majority`, and `testing/known-bugs/fixed/sweeper_fills_a_place_in_the_wrong_store.py`.

**Cost.** A start reads each manifest anyway. A client that has not, as after a move, sends one GET first. `verify` and `repair` wait up to 2.5 s more for a place that hangs. A process that starts beside an emptied place does without it until it is filled.
An emptied prefix in the same bucket as another place must be replaced, unless a running compactor has known it.

**What is left.** A sweeper or `repair` whose wrong endpoint leads to a fourth store, with a writable bucket of that name, takes that for the emptied place. A prefix that already has this database's manifest
counts: one that 9cd28e54 wrote to by this bug, or that a compactor without the variable filled as a mirror. `losses/wrong_endpoint_counts_a_fourth_store.py` shows the first case.

No fix was built. An empty bucket in a fourth store gives the same answers as an emptied place, and a prefix with an old manifest the same as a place that was rolled back. Both must be filled with no operator.
A random id for each filling, recorded in the other places, would stop two buckets from counting for one place at once. That changes the format of the marks, and two compactors with different variables would take turns.

**Found by** an independent test of the places.

**Since format 5,** such a place is [replaced, and not refilled](../replacing-places.md).
