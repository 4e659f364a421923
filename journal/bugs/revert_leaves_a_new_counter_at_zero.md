# `revert` set a counter that did not exist to 0

**How it showed.** A row got a new counter after a snapshot. After `revert` it had that counter at 0, so it was not as it had been.

**Cause.** No operation removed a counter. Only a delete of the whole row did.

**Fix.** The new operation `unset_counter` takes out the increments of all earlier tides (rule D8). A counter's sums do not say which increments a write has seen, so only a write with guards may have it:
the gatherer accepts such a write only if it has seen every earlier write to its rows. An increment that is gathered later stays, and starts the counter anew.

| Option | Result |
|---|---|
| Hide counters at zero | Counters that are meant to be 0 vanish, and so do rows that have nothing else. |
| Delete the row and write it again | Tried on real processes. Another replica set another field of each row 0 to 190 ms after the read, and 19 of those 20 saved writes were gone. |
| A counter also counts its increments, and exists while that is not 0 | On paper. Every counter would store a second number for good, and reads, exports and backups would have to show it, so that `revert` could subtract it. It needs a new operation too. |
| Let any write remove a counter | It would erase saved increments that it had not seen, or each sum would have to keep its tide and segment. |
| **A removal that only a write with guards may make** | Chosen. No other counter stores a byte more, so those of format 4, backups and digests are as they were. |

**Tests.** `revert_shows_first_leaves_erased_rows_alone_and_counts_nothing_twice`, `test_only_a_conditional_write_removes_a_counter`, the laws of the join, and the simulator's runs of the kind `conditions`.

**Cost.** A counter's join looks for the removal among the upper layer's sums.

**Found by** a review of the documented limits, which gave each a script.
