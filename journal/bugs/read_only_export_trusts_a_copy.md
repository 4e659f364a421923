# A read-only export had a write that never counted

**How it showed.** In one bucket, the gatherer died between a tide's copy and its slot. An export that could only read succeeded, with a conditional write of that tide. The copy was then lost, and the next gatherer dropped the write.

**The cause.** In one bucket, the export ignored its failure to store the slot.

**The fix.** [It fails, as in a quorum](../undecided-ends.md#one-bucket). `--skip-corrupt` includes the write, and marks the result as incomplete.

**The test** is `an_export_that_may_only_read_does_not_vouch_for_a_proposal_whose_tide_has_only_its_copy`, in `crates/admin/tests/admin/ungathered/doubts.rs`.

**The cost.** After such a crash, an export needs a running gatherer or the right to write.

**Found by** an independent test of the tools.
