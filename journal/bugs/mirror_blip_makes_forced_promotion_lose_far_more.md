# A short fault of a mirror made a forced promotion lose far more than a second

**How it showed.** The mirror refused writes for 0.2 s. A forced promotion 7 s later dropped all 7 s.

**Cause.** Each tide was sent once, and a forced promotion stops at the first gap.

**Fix.** The gatherer remembers the tides that a mirror has not acknowledged, and copies them from the home once that mirror takes a new one.

**Tests.** The scenario `a_mirror_gets_the_tides_that_it_has_missed`.

**Cost.** A GET and a PUT for each missed tide. A gap that a takeover follows stays until the mirror's next snapshot.

**Found by** an independent test of the operator's tools.
