# The lines of `changes --from NAME` lost a counter, or a remove

**How it showed.** The snapshot was made while nobody gathered. A replay of the lines then gave other rows than the database had. An independent test of the tools found it.

**Cause.** What the snapshot's own writes asked for was taken off what all writes asked for. But a write that asks for the same thing again can have another effect. An earlier fix made up for that only in registers.

**Fix.** The line is completed from the rows before and after, for registers, counters and sets alike. What is left of a removed counter counts as its whole value, as after a delete.

**Test.** `fixed/changes_misses_a_write_beside_a_snapshots_own.py`, also with `SET=1`.

**Cost.** One comparison of each row that the snapshot has ahead of the tides.
