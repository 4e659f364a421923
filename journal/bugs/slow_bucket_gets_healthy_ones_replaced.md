# Beside a slow bucket, the compactor called two healthy ones rolled back

**Found by** an independent test of [the new rounds of the marks](../quorum-outages.md). No release had it.

**How it showed.** While one bucket answered reads 2.2 to 3.3 s late, the compactor took the other two for unsound, and began a replacement.

**Cause.** The quick places' marks were judged only once the slow one had answered, by records that the rounds had raised meanwhile. Before, the same task had read and raised the marks in turn.

**Fix.** A mark that seems behind is read again, and judged by the records that were known when that read was sent (rule Q27e). That replaces the compactor's second read of all places.

**Test.** `a_place_with_slow_reads_makes_no_place_seem_unsound` in `places`.

**Cost.** One more read of a mark that is behind.
