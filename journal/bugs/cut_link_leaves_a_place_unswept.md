# A cut link left a quorum's place unswept

**How it showed.** While the link between US-East and Sydney was cut, Sydney's bucket grew with every write.

**The cause.** Only the epoch's compactor swept, and it keeps its epoch if another place than its own fails.

**The fix.** Rule Q31. A standby sweeps a place that has missed three manifests. It leaves the files alone, of which that place gets no new ones.

**The tests.** `a_standby_sweeps_the_place_that_the_compactor_cannot_reach`, and `testing/known-bugs/fixed/cut_link_leaves_a_place_unswept.py`.

**Cost.** A standby reads each place's manifest once in `snapshot-every`.

**Found by** an independent test of the quorum.
