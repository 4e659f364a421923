# A gatherer was replaced because its gap grew during an offer

**Found by** the scenario `a_gatherer_keeps_its_place_while_nobody_reads_better`, whose seed 5 is the test.

**Cause.** While the slot after an offer stayed free, backpressure lengthened the gap. No tide announced that, so the next one came after the standbys' timeout.

**Fix** (`Term::on_tick`). Until that tide, the gap does not grow. This costs nothing, since no tide is cut meanwhile.
