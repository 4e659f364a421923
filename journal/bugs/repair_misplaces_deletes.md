# `repair` gave a lost delete the wrong tide

**How it showed.** A plain delete erased a write that had seen it, and a write that a keyed delete had overruled came back.

**Cause.** The logs do not say which lost tide had a delete. `repair` took the last for a plain one, and the first possible for a proposal. Either guess is wrong in one of the two cases.

**Fix.** [The repeated verdicts](repair_guesses_the_gatherers_verdicts.md) also give the tide of each segment with a delete.

**Tests.** In `fixed`: `repair_lets_a_delete_erase_a_later_write.py` and `repair_revives_a_row_that_a_keyed_delete_overruled.py`.

**Cost.** A few bytes in each tide for each such segment since the snapshot, up to 256 of them.

**Left.** It still guesses beyond those (`losses/repair_misplaces_one_of_many_deletes.py`). The same segments can lead to either row, and any number of them can lie in lost tides, so no list of a limited size is enough. Without a limit, the bytes between two snapshots would grow with the square of their tides.

[A term's last tides](repair_guesses_for_a_terms_last_tides.md) and [adds](repair_lets_an_add_outlive_its_remove.md) were fixed later.

**Later fix.** [The cuts](../cuts.md) replaced all of this, and closed what was left: `thousands_of_deletes_and_conflicts_keep_their_tides`.

**Found by** an independent test of `repair`.
