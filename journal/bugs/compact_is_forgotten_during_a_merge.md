# `configure --compact` was forgotten during a merge

**How it showed.** A deleted row's bytes stayed, although the command had reported success.

**Cause.** The request is a budget in the manifest, and each step of any merge into the oldest run reset it. That merge may have begun before the delete. A delete that was not yet in the snapshot was missed as well.

**Fix.** Only a merge that reaches the tide of the request uses the budget up. The command first waits until the snapshot has every saved write, and fails if it does not get them.

**Test.** `a_full_compaction_that_is_asked_for_during_a_merge_follows_that_merge`, and `a_full_compaction_waits_until_the_snapshot_has_the_last_delete_or_says_that_it_lacks_it`.

**Cost.** The command takes up to `snapshot-every` longer.

**Found by** an independent test of the operator's tools.
