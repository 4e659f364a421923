# A reader follows a paused gatherer past one lost seal (open)

**How it showed.** A gatherer was paused and replaced while one bucket was down. Another bucket then lost the term's seal, but not its twin. The gatherer woke, a replica applied its tides, and two callers won one claim.

**The cause.** The twin stops only the gatherer. It sends both PUTs at once, so its tide lands in the free slot, and in the place that missed the seal. A reader takes those two slots for a proof.

**No fix yet.** These were considered:

- Readers ask for the twins too. That doubles their requests.
- The gatherer stores the twin first after a failure or a pause. A PUT that is already under way still lands.
- Readers ask for the twins unless they saw the slot free a moment ago. That costs a healthy reader little, but changes the rule of proof, which needs the model and all scenarios.

**An attempt** built the first. A proof was both objects of two places, or two slots and either object of the third. A place counted only within 3 s of a check of its continuity marks (for `owner_outlives_loss`).
The script then found one winner. But each of three versions failed three or four of the quorum's scenarios, and not the same ones:

- Deadlines, such as a write that showed after 3.084 s, and [a late takeover](abandoned_takeover_doubles_the_wait.md). There the time went before the term began, so the check of the marks was not the main cause.
- [A new place that was refused as a copy](unpublished_move_makes_a_place_a_copy.md).
- In the first version, a read reported a tide that the oracle did not know (`a_destroyed_bucket_is_replaced_under_load…`, seed 5). That version did not yet require two slots.

**The test.** `testing/known-bugs/quorum/paused_gatherer_passes_its_seals_twin.py` is expected to fail.

**Found by** an independent test of the quorum.
