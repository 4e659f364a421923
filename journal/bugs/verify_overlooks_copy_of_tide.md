# `verify` passed a database in which the copy of a tide or seal was lost

**How it showed.** `verify` said "intact", or called a damaged copy harmless, and `repair` left it. The next loss could then fork the history.

**Cause.** A slot can be missing behind its copy, so neither was taken as evidence for the other. But the copy is stored first, so a slot does prove its copy.

**Fix.** `verify/tide_copies.rs` compares each tide after the snapshot, and each recent seal, with its copy. A manifest that is read afterwards rules out a sweep. `repair` stores the copy again. A damaged mark of a log is now named too.

**Test.** `the_bad_copy_of_a_tide_or_of_a_seal_fails_verify_until_it_is_stored_again`, and `verify_names_a_lost_copy_and_no_other_while_tides_are_stored_and_swept`.

**Cost.** One GET for each copy that the listing did not show.

**Found by** a review of the documents.
