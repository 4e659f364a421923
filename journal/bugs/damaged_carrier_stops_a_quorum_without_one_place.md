# A damaged carrier stopped a quorum while one place was down

**How it showed.** A replica died, and one place damaged its last segment, which was an empty carrier. The other holder was down. Strong reads and exports failed until that returned. An export also failed if the segment before a gap in such a log was lost.

**Cause.** The places looked as if a segment with saved writes had been damaged, and its carrier lost. At a gap, the export took an acknowledged segment for a saved one, which the gatherer does only if every place answers.

**Fix.** A segment announces an empty carrier that is cut with it (rule Q4c), for three bytes. The gatherer then seals the log at once: a first version waited for `retire-after`, and by then the announcement had been swept. The export has the gatherer's rule for gaps.

| Other option | Why not |
|---|---|
| End the log at any damaged segment that nothing follows | It is safe within the fault model, and would cover a busy log too. But a damaged segment, a lost carrier and a silent place would then lose a saved write, which they do not today (`a_log_does_not_end_at_a_damaged_segment…`). |
| A tag in an empty segment that outlasts most damage | It would cover late carriers too, but trusts bytes that have failed their checksum. |

**Left.** A busy log sends no empty carrier at once, so its last segment may have writes, and damage to it still stops strong reads. One bucket does not use the flag.

**Tests.** `fixed/damaged_carrier_stops_a_quorum_without_one_place.py`, `a_log_ends_at_a_damaged_empty_carrier…`, and `…stops_no_export_while_its_other_place_is_down` in `admin`. The planted bug is `damage_is_empty_carrier`.

**Found by** an independent test.
