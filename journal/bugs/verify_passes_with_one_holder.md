# `verify` passed a database with only one copy of something

**How it showed.** `verify` called a database intact although all copies of its manifest and their pointer were gone, or the last segment of a stopped replica was in one place of a quorum. It took a silent place for a holder.

**The cause.** A missing pointer was taken to mean that no copy had been stored yet. A slot was reported only if a later object showed that it had been saved.

**The fix.** Only the first manifest may lack a copy. A twin shows that its place has had the entry, so that loss fails the check. Any other slot with one known holder is named, and the database is then not called intact.

**The tests.** `verify_fails_if_every_copy_and_the_pointer_are_gone` and `verify_names_a_last_segment_that_one_place_has_lost`.

**Cost.** It reads the twins too.

**Found by** an independent check of the operator's tools.
