# No backup could be made during an interrupted move

**How it showed.** `places set` began a move while no compactor ran. `export` refused until the move had ended.

**Cause.** A command read one list of places, and during a move the slots lie in two.

**Fix** (`admin/src/store/moving.rs`). Between two quorums, an export asks both, and takes the answers of the four places together. An entry in doubt is stored until it counts in both lists.
From a home, it reads the home by its own rules, and checks after each walk that no term has begun in the quorum.

**Tests.** `an_export_has_every_write_while_a_move_between_quorums_waits_for_a_compactor` and `an_export_has_every_write_of_a_stopped_home_that_has_begun_to_become_a_quorum`.

**Cost.** During a move, an export sends each request for a slot or a listing to both lists.

**Still open.** `repair` and `snapshot create` refuse (`tools/repair_refuses_during_an_interrupted_move.py`). So does an export during which a move begins, or one from a home whose quorum has a term:
each log then has carriers up to some slot and none after it, and the mirrors hold tides that may have lost at home. No fix was tried for these.

**Found by** a review of the documented limits, which gave each a script.
