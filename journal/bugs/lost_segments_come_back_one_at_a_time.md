# A replica stored a row of lost segments again only one at a time

**How it showed.** In the random run `keyed-mixed` 1600000197, the store lost two segments in a row. Ten seconds after the faults had ended, their live owner had stored only the first again.
No write was lost, but the owner had the only copy for longer than needed.

**Cause.** Once a second, the owner checked only its oldest segment that was in no tide. So each further lost segment waited until a tide had the one before it, and then for the next check.
While nobody gathered, it waited without end. In that run a far replica first had to take over.

**Fix.** An owner that has stored a lost segment again checks the next one at once (`replica/src/write/segment_repair.rs`).

**Test.** `an_owner_stores_a_row_of_lost_segments_again_without_waiting_for_a_tide` in `testing/sim/tests/scenarios/lost_segments.rs`. The random run passes too.

**Cost.** One more GET after each row of lost segments. Nothing changes while none is lost.

**What is left.** A loss behind an intact or damaged segment is still found only when a tide has that segment. To check them all would add reads during every outage of the gatherer.

**Found by** a random simulation.
