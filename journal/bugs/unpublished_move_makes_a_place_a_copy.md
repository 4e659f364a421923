# A quorum's new place was refused as a copy (open)

**How it showed.** `places set` was interrupted after its move was chosen, and before that was published. Run again with the new URLs, it said that the new place holds a copy.

**The cause.** The given URLs were compared only with published manifests.

**A failed attempt.** Before a refusal, `find` read the votes, and counted a list that one had accepted. It did so only if the database was found at a listed place. The same run was still refused, probably since the new place had answered first.

**No test.** `a_command_that_is_interrupted_again_and_again_ends_its_move` shows it only if an interruption falls between the two steps.

**Found by** that scenario, after a change to the readers had shifted its timing.
