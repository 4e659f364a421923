# `places set` on two copies promised a spare bucket that was empty

**How it showed.** It printed "any one of them can be lost". With one of the copies down, nothing could be read. An independent test of the tools found it.

**Cause.** The command filled only a majority, and left the third bucket to a later step of the runbook.

**Fix.** It fills every place with the slots, the vote and the files, and fails if one is then still unfit. A copy of format 4 has no marks, which that needs. There the command promises nothing, and names the next steps.

**Test.** `fixed/two_copies_are_called_a_quorum_with_a_spare.py`.

**Cost.** The command copies the snapshot, which `repair` did before.
