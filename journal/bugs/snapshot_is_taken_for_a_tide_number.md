# A named snapshot was taken for its tide's number

**How it showed.** `changes` put writes on the wrong side of a snapshot that was made after a crash, or whose tide `repair` had merged. If `repair` had ended the history before it, `revert` brought erased rows back.

**Cause.** Both commands went on from the snapshot's number, and knew of at most one tide beyond it. Nothing checked that the database's tide of that number was the snapshot's.

**Fix.** `Point` gives any version as the last tide that it shares with the database, and then tides of its own (rule H9). `--to` lists both, `revert` looks for deletes after the shared tide, and `--from` takes the own tides off. It is refused if `repair` has replaced some of them, since conditional writes of those may be gone. An interrupted `restore` also went on by number: it now folds again unless its last tide is still in the chain.

**Test.** [`changes_misplaces_writes_of_a_snapshot_after_a_crash.py`](../../testing/known-bugs/fixed/changes_misplaces_writes_of_a_snapshot_after_a_crash.py) and [`changes_takes_a_snapshot_among_merged_tides.py`](../../testing/known-bugs/fixed/changes_takes_a_snapshot_among_merged_tides.py) and [`revert_misses_deletes_after_a_repair.py`](../../testing/known-bugs/fixed/revert_misses_deletes_after_a_repair.py) and [`snapshots_around_merged_tides.py`](../../testing/known-bugs/fixed/snapshots_around_merged_tides.py) and [`restore_goes_on_across_a_repair.py`](../../testing/known-bugs/fixed/restore_goes_on_across_a_repair.py).

**Cost.** The snapshot's packs are read once more.

**Found by** an independent test of the operator's tools.
