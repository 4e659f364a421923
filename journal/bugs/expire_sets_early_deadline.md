# `expire` set an early deadline although one clock was right

**How it showed.** The store and a replica were two hours behind from the start, and the compactor was right. A row that was to last an hour went 22 s later, when the clocks were corrected.

**Cause.** The replica compared itself only with the store and with its own past.

**Fix.** `expire` counts from the latest of all clocks that count, and is refused if that is 15 s after the replica's or the store's. The rule about clocks that were set back is deleted.

| Other option | Why not |
|---|---|
| Always count from the latest clock | One machine that is a year ahead would silently keep rows for a year. |
| Follow the majority | The promise is that one right clock is enough. |
| Hold expiry back after the clocks are corrected | The row does not say by which clock its deadline was set, so every deadline would be late for good. |

**Test.** The scenario `a_duration_is_refused_while_only_one_machine_has_ever_been_right`.

**Cost.** One machine that is 15 s ahead now stops `expire` at every replica, until it is corrected or its clock no longer counts. Setting `_expires` itself still works. One that is less far ahead lengthens rows' lives by its lead.

**Found by** the design of [the clocks](../no-clock.md), which accepted it, and shown by an independent test of the engine.
