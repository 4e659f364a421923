# An export lacked a saved write if the newest tide was lost

**How it showed.** In `export_misses_lost_last_tide`, every process is dead, and the newest tide is lost while its copy is intact.
The export succeeded without a keyed write that this tide had accepted.

**Cause.** The export took the free slot for the end of the tides. Only its tide shows that a proposal is saved.

**Fix.** An export first lists the copies. At a free slot it reads the listed copy, as the next gatherer would, unless a seal has a copy
there. If a seal wins such a slot before the export has found the end, it reads the tides again.

`verify` checks the copy, and still reports nothing. A gatherer that is killed between its two PUTs leaves the same objects, and nothing is lost.

A seal can also win the slot later, if a standby looked before the copy arrived. The export may then have a proposal whose client
has had no answer yet, and that the database drops.

**Test.** `the_last_tides_are_read_from_their_copies_if_they_are_lost` and `the_copy_of_a_tide_that_a_seal_has_beaten_is_not_exported`, in
`crates/admin/tests/admin/ungathered.rs`.

**Cost.** One more listing for each export, beside that of the logs. Not measured.
