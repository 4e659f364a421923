# A replica that started during the repair of an old manifest understated its age

**How it showed.** Random runs, such as `restore` 1000001312: a read was 1.3 s behind and said 0.9 s. It has no script.

**Cause.** A starting process reads the manifest and checks the copies at the same time (X5). If `repair` replaced the manifest in between, the check
passed on the new one, but the old one was returned. It verified a 404 for a tide that was long swept, and the send times of later tides carried that time forward.

**Fix.** The read returns the newest manifest that the process knows after the check.

**Test.** `a_replica_that_starts_on_an_old_manifest_during_its_repair_tells_its_true_age`.

**Cost.** None.

**Found by** a random simulation.
