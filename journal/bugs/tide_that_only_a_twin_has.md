# A tide that only a twin had stopped a quorum

**How it showed.** One bucket lost a tide, and its other holder was down. No replica got ready and nobody took over, although the twin was intact.

**The cause.** A twin only kept the reader from calling the tide absent. It downloaded a tide only once some slot had shown it.

**The fix.** [Every probe asks for the twin](paused_gatherer_passes_its_seals_twin.md), and one of a tide's size starts the download too. At first it did so only while a place was silent, so the database still stopped if both holders lost the slot.

**The tests.** `testing/known-bugs/fixed/tide_that_only_a_twin_has_stops_the_quorum.py`, and `a_reader_passes_tides_whose_slots_both_holders_have_lost`.

**Found by** an independent test of the quorum.
