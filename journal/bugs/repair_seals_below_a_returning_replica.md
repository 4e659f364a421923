# `repair` can seal a log beneath writes that a returning replica has just saved

This bug is **still open**. The fix below has not been tried.

**How it shows.** In the scripts `losses/repair_seals_below_a_returning_replica` and `losses/interrupted_repair_seals_below_a_segment`, which are expected to fail. A segment is damaged,
its carrier is lost, and their replica returns during the repair. Three saved writes never show, `repair` says "Lost: nothing", and `verify` passes.

**Cause.** `seal_end` in `admin/src/repair/retire.rs` stores the lower seal even if a segment has won the upper slot. `retire` then finds the damaged segment mended, and reports nothing.

**A fix to try.** Store the lower seal only if the upper slot holds a seal, and otherwise read on. Always report the writes behind a seal that `repair` has stored.

**Found by** a tester of [an earlier fix](interrupted_repair_leaves_one_seal.md).
