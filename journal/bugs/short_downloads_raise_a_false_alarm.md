# Two downloads that ended early raised a false alarm

**How it showed.** A compactor called a sound snapshot file truncated, on a link that garbled one answer in twenty.

**The cause.** A short answer to a ranged read was reported as damage, and its callers believed the second such report. Whole objects were already confirmed by their size.

**The fix.** `get_range` reports damage only if the object's size shows it. Otherwise it reads again.

**The test.** `bytes_that_are_damaged_on_their_way_raise_no_alarm`, whose seed 4 met the case after a change of timing.

**The cost.** One more request after each short answer.

**Found by** the simulator.
