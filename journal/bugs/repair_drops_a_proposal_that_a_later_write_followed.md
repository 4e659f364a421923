# `repair` dropped a delete or an add that a later write had followed

**How it showed.** After lost tides were repaired, an expired row had its old deadline back, a counter that was deleted and loaded again was doubled, and a keyed `add` was gone for an unrelated `remove`.

**Cause.** The lost tides become one, in which a proposal is concurrent with every other write. So `repair` left out those that would then win wrongly.

**Fix** (`admin/src/repair/order.rs`). In that row the proposal becomes an ordinary write, which every write has seen that had a later tide than the proposal's `checked`.
Such a write may in truth have come just before the delete's tide. It is then kept, although it was overruled.

**Tests.** In `fixed`: `repair_doubles_a_counter_that_was_loaded_anew.py` and `repair_drops_a_keyed_add_for_an_unrelated_remove.py`.

**Cost.** None.

**A second fix replaced that.** The writes of an intact tide cannot be changed, so a delete was still left out if the next tide had its row, and overruled the writes of the tides after that.
Now no write is changed. The proposal's tombstone or add gets the number `checked` + 1, although it lies in a later tide. The tests are `fixed/repair_drops_a_delete_of_a_busy_row.py` and `a_lost_expiry_overrules_only…`.

**Found by** independent tests of `repair`.
