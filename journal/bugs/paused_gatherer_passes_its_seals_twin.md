# A reader follows a paused gatherer past one lost seal (open)

**How it showed.** A gatherer was paused and replaced while one bucket was down. Another bucket then lost the term's seal, but not its twin. The gatherer woke, a replica applied its tides, and two callers won one claim.

**The cause.** The twin stops only the gatherer. It sends both PUTs at once, so its tide lands in the free slot, and in the place that missed the seal. A reader takes those two slots for a proof.

**No fix yet.** These were considered, and none was built:

- Readers ask for the twins too. That doubles their requests.
- The gatherer stores the twin first after a failure or a pause. A PUT that is already under way still lands.
- Readers ask for the twins unless they saw the slot free a moment ago. That costs a healthy reader little, but changes the rule of proof, which needs the model and all scenarios.

**The test.** `testing/known-bugs/quorum/paused_gatherer_passes_its_seals_twin.py` is expected to fail.

**Found by** an independent test of the quorum.
