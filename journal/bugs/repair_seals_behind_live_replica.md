# After `repair`, a returning replica saved new writes behind the seals

**How it showed.** Segment N was damaged, its carrier N+1 was lost, and their replica was cut off with later writes waiting. `repair` retired the log at N.
The replica returned, stored N+2 and later slots, and called those writes saved. No replica ever showed them. The script was `repair_seals_behind_live_replica.py`.

**Cause.** `repair` sealed only the first free slot, here N+1. The owner had passed that slot, so it met no seal. The [fix for emptied segments](write_is_told_saved_after_repair_emptied_it.md) brought this on: before it, the log went on.

**Fix** (`seal_end` in `admin/src/repair/retire.rs`). `repair` goes on until the log ends in two seals in a row, as the gatherer does. If it finds a segment behind its first seal, it lists that segment's writes and seals further on.

**Limit.** If the bucket has lost two slots in a row and nothing shows that they were filled, the owner may have passed both seals. The gatherer's seals have [the same limit](../../docs/lost-objects.md#limits).

**Test.** `a_retired_log_is_sealed_beyond_a_lost_last_slot`.

**Cost.** One more PUT and GET for each log that `repair` ends.

**Found by** an independent check of the operator's tools, with a fuzzer over the last segments of a replica that is cut off.

## The replica had passed every seal

**How it showed.** One segment of a paused replica was damaged, and all later ones were lost. `repair` ended the log there. The replica returned, met no seal, and called a new write saved. No read ever showed it.

**Cause.** No number of seals is enough, since nothing shows how far the log had got. The replica looked for `repair`'s report only for a write that had itself waited for 12 s.

**Fix** (`may_be_repaired` in `replica/src/state/log_steps.rs`). `repair` acts only on a log that has stood still for 12 s at a segment which is in no tide. The replica notes when that may have happened,
and looks for the report before it confirms any write, until a tide has that segment. `repair` stores the report before it looks for the log's end, so one of the two sees the other.
The age of the oldest ungathered segment would be a simpler test, but every write would then send more requests whenever the gatherer is far behind.

**Test.** `fixed/repair_seals_behind_a_paused_replica.py`.

**Cost.** After such a standstill, one more round trip for each write until the log is gathered. Concurrent writes share it.

**Found by** a review of the documented limits, which gave each a script.
