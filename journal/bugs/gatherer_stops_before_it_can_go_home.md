# A gatherer that changed its home stopped before it had its promise

**How it showed.** In random runs of a quorum, writes took over 3 s to show after a bucket had returned, and a strong read timed out.

**Cause.** The term ended as soon as another home was better. The tides then stood still while the process read the votes, waited for any rival, and got its promise. Only a move did that first.

**Fix.** Both now go the same way (`standby/moves.rs`). The gatherer also knows where its own term ends, and seals one slot in place of twelve.

**Test.** `a_gatherer_that_goes_home_gathers_until_it_has_its_promise`. Its slowest write took 3.4 to 3.8 s to show, and now 1.6 to 1.8.

**Cost.** None was measured.

**What is left.** When another compactor takes the gathering back, it already promised first. The seals, the swap and the first tide still stop the tides for about 0.9 s, so a write takes over a second to show.
With the peak's bytes that is about 2 s, the region is current in under 4 s, and the gatherer changes once (`us_east_returns_in_time…`). The simulator does not show the benchmark's 10 to 18 s, probably since its replicas share no cores.

**Found by** a random simulation.
