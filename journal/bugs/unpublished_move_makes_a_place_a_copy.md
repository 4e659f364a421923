# A quorum's new place was refused as a copy

**How it showed.** `places set` was interrupted after its move was chosen, and before that was published. Run again with the new URLs, it said that the new place holds a copy.

**The cause.** The given URLs were compared only with published manifests.

**A failed attempt.** Before a refusal, `find` read the votes, and counted a list that one had accepted. It did so only if the database was found at a listed place. The same run was still refused, probably since the new place had answered first.

**The fix.** Before that refusal, `find` reads the votes of the listed places, wherever it has found the database. A bucket that an accepted manifest lists is no copy. The process still uses only the published list.

**The test.** `a_new_place_is_no_copy_although_its_move_was_never_published`.

**Cost.** The refusal of a real copy takes six more GETs, and up to 3 s more if a place of the original hangs.

**Found by** `a_command_that_is_interrupted_again_and_again_ends_its_move`, after a change to the readers had shifted its timing.
