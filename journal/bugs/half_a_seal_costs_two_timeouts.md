# Half a seal costs a far replica two timeouts

**How it showed.** Random runs with only Sydney replicas left, such as `restore` 1000000574 and `keyed` 1100000271, took no writes 10 s after all faults had ended.

**Cause.** A standby had died with its seal in the copy alone. The replica waited in the old term, stored the seal in its slot, and then waited a whole timeout for the term that the seal names.

**Fix.** The tide reader's check of a free slot already finds the copy. It now notes when. If that copy is a seal, a replica counts its wait for the named term from then. Its stagger still applies.
Compactors, and replicas that limit their reads, wait as before.

**Test.** `a_far_replica_that_starts_behind_half_a_seal_takes_writes_within_ten_seconds`, which was expected to fail.

**Cost.** No request. A live standby that needs over 3 s from its seal's copy to its first tide may be replaced sooner.

**Found by** a random simulation.
