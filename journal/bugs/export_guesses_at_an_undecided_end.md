# An export or a snapshot had writes that never counted

**How it showed.** With nobody gathering, a quorum's export had a write whose segment was in one place. The next gatherer missed that place, and the database never showed it. In the simulator's `history` runs 2060001628 and 3108001174, a restored snapshot had more than the oracle expected. In the first, that was a keyed write of a tide that had only its copy. The second was not traced. Both pass now, but with other timing.

**Cause.** After 5 s for a tide, or 10 s for a segment, the command took the entry as it was.

**Fix.** [The command decides the entry itself, or fails](../undecided-ends.md). It reports only a tide that is sure to count.

**Test.** In `crates/admin/tests/admin/ungathered/doubts.rs`, above all `an_exported_segment_of_one_place_counts_although_the_next_gatherer_misses_that_place` and `a_proposal_is_exported_only_once_no_seal_can_beat_its_tide`.

**Cost.** An export may now write, after waiting 10 s. With credentials that only read, the export of a database whose processes were killed amid writes can fail.

**Found by** the project's own checks under load, and the simulator.
