# A far replica whose GETs all hit refused writes for seconds

**How it showed.** In the run `faults` 83.

**Cause.** A reader drops its estimate of the delay when its last 404 is old. It then sent no probes ahead, which are what finds the next 404.
Only a calibration probe could miss, and at the longest gap there is one every 2.5 s. Its age stayed above the limit for writes.

**Fix.** Every reader that has once been current probes ahead when its age needs it.

**Test.** `a_far_reader_whose_gets_all_hit_looks_ahead_although_it_has_dropped_its_estimate`.

**Cost.** A few HEADs in that state, at the usual limit for such probes.

**Found by** a random simulation.
