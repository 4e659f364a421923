# A reader followed a paused gatherer past one lost seal

**How it showed.** A gatherer was paused and replaced while one bucket was down. Another bucket then lost the term's seal, but not its twin. The gatherer woke, a replica applied its tides, and two callers won one claim.

**The cause.** The twin stops only the gatherer. It sends both PUTs at once, so its tide lands in the free slot, and in the place that missed the seal. A reader takes those two slots for a proof.

The model showed two more cases. A tide in two slots without its twins was applied, and could then be cut off (`saved_without_twin`). An emptied place took a paused gatherer's tides (`owner_outlives_loss`).

**The fix.** Rules Q6a and Q30. Readers ask for the twins too. A proof is both objects of two places, or two slots and either object of the third. A place counts only within 3 s of a check of its continuity marks.

Rejected: storing the twin first after a pause, since a PUT that is under way still lands. Checking the marks after each answer, which adds a round trip to every tide.

**Failed attempts.** The first version did not require two slots, and a read reported a tide that the oracle did not know. The next ones shifted the seeds, and so met
[a late takeover](abandoned_takeover_doubles_the_wait.md), [a new place that was refused](unpublished_move_makes_a_place_a_copy.md) and [a late manifest](far_reader_waits_for_its_own_manifest.md).
The gatherer's look for a seal first waited for a slow place. A term's first tide was then so late that its gatherer offered its place.
Probes were first timed by the first of a tide's objects, and so often came too soon for a proof.

**The tests.** `quorum_twins.rs` among the scenarios, and `testing/known-bugs/fixed/paused_gatherer_passes_its_seals_twin.py`.

**Cost.** Twice a reader's requests for tides, and six GETs every 1.5 s. A tide whose twin is later than the probe needs a second look. After a pause, or in a new place, the first proof waits for a check.

**What was left,** until [the fences](../quorum-fences.md): a place that takes the seal, is emptied and takes the tide within those 3 s.

**Found by** an independent test of the quorum.
