# `repair` does not name a lost segment whose carrier is damaged

This bug is **still open**. The fix below has not been tried.

**How it shows.** In the script `losses/repair_omits_lost_slot_before_damaged_carrier`, which is expected to fail. The plan names only the carrier's slot, although the write before it is gone too.

**Cause,** by reading. `last_stored_segment` in `admin/src/verify/evidence.rs` takes no evidence from a damaged object, so `retire` counts from the carrier.

**A fix to try.** Begin the report at the first free slot that no tide includes and no segment carries.

**Found by** a tester of the operator's tools, with a fuzzer.
