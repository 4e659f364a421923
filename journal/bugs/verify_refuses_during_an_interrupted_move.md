# `verify` refused during an interrupted move

**How it showed.** With no compactor to end a move, `verify` checked nothing.

**Cause.** It read one list of places, and the logs lay in two.

**Fix.** It reads both lists, [as `export` does](export_refuses_during_an_interrupted_move.md), and checks every tide, segment and file.

**Test.** `fixed/verify_refuses_during_an_interrupted_move.py`, and `verify_and_repair_do_not_take_the_start_of_a_move…`.

**Cost.** It does not check the votes or the second copies of slots then. It says so, and does not call the database intact.

`changes`, `export --at` and `restore` now read both lists too (`fixed/history_refuses_during_an_interrupted_move.py`).

**Left.** `repair` and `snapshot create` still refuse: `tools/repair_refuses_during_an_interrupted_move.py`. `repair` would have to write each slot in its own list, and begin a term while the new votes are empty.

**Tried, and taken out.** `repair` read both lists as `verify` does, and wrote only to the new one. On real processes, five tides were lost in every place, once before the new list had a term and once after.
Both times the rows were right afterwards. But `repair` reported ten objects as deleted that the leaving place still had, and `verify` then failed. Writing to both lists was not tried, nor was a home that becomes a quorum.

**Found by** an independent test.
