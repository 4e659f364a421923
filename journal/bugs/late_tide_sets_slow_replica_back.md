# Open: after an outage, a late tide sets a slow replica's timestamps back

**Found by** a tester of the clients, with the script `late_tide_sets_slow_replica_back.py`.

**How it shows.** After an outage of 28 s, a `set` at a replica that is 8 s behind loses to one that was saved 1.5 s before it was sent (D9). The replica had read
the last tide from before the outage only after it. The error is the lesser of the replica's lag and the outage, and lasts until the next tide.

**Cause.** A replica bridges an outage by adding its timer to the clock of an earlier tide (`leading_tide` in `replica/src/state/stamp_clock.rs`). If a tide calls its clock current,
and is over 24 s behind that sum, the replica blames its timer and starts again from that tide. But a tide that is read late was current only when it was cut.

**Test.** `a_slow_replica_writes_in_order_although_it_reads_a_tide_from_before_an_outage_after_it` in `testing/sim/tests/scenarios/clocks.rs` is expected to fail.
