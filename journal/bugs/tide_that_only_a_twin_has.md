# A tide that only a twin had stopped a quorum

**How it showed.** One bucket lost a tide, and its other holder was down. No replica got ready and nobody took over, although the twin was intact.

**The cause.** A twin only kept the reader from calling the tide absent. It downloaded a tide only once some slot had shown it.

**The fix.** A twin of a tide's size starts the download too (`Held::InTwin`). It is no part of a proof.

**The test.** `testing/known-bugs/fixed/tide_that_only_a_twin_has_stops_the_quorum.py`.

**Cost.** None while all places answer. So the database still stops if both holders lose the slot and no place is silent (`BOTH=1`).

**Found by** an independent test of the quorum.
