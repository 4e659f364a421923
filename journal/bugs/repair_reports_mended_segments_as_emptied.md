# `repair` reported segments as lost and emptied, although it had emptied none

**How it showed.** In a tester's script, `repair_reports_mended_segments_as_emptied.py`, two segments in a row were lost. Their replica returned and stored them again while `repair` stored its report.
`repair` ended with "Done: put empty segments there", but every write was kept. An operator who made them again would have counted them twice.

**Cause.** `skip` in `admin/src/repair/segment.rs` reported its plan as done, whatever it found in the slots.

**Fix.** If every slot has come back and the log is not retired, `skip` says that nothing is lost. [Otherwise](repair_names_mended_slots_with_emptied_ones.md) it names them all, as before.

**Test.** `segments_that_come_back_before_they_are_emptied_are_not_reported_as_lost`, and `segments_that_come_back_in_a_retired_log_are_still_reported_as_lost` for the exception.

**Cost.** A GET for each emptied slot.

**Found by** a tester of the fixes to `repair`.
