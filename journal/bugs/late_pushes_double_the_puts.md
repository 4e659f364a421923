# A fleet that was short of CPU sent twice the segments

**How it showed.** At [the peak](../cost-of-fixes.md#overlap-and-the-fixes-that-came-with-it), on a machine with no spare core, overlap raised the PUTs by half, and two of three runs refused over 200,000 writes. It has no script.

**Cause.** A log sent a carrier at once unless it was steady, and a push that is 8 to 11 ms late counts against that. So a replica that waited for the CPU sent two segments for each one, which took more CPU.

**Fix.** A log leaves the carrier to its next push if it is busy: writes were waiting when its last pushes came due, however late those then went. So does a replica that is short of CPU.

**Test.** `a_replica_that_is_short_of_cpu_sends_no_more_segments_for_that`.

**Cost.** Such a replica saves one push gap later.

**Found by** the benchmark.
