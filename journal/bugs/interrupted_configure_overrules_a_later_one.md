# An interrupted command overruled a later one

**How it showed.** In a quorum, `configure --remember 1s` was killed, and `--remember 1h` then succeeded. The setting became 1s. With one bucket, a delayed PUT did the same, also for `--history` and `places set`.

**Cause.** The second command found its value in the published manifest, and made no swap. Only a swap decides an earlier one that is chosen or on its way.

**Fix.** These commands and `snapshot drop` begin with `read_before_change` (`admin/src/change.rs`). If the manifest is as wanted, that makes a swap which changes nothing, and reads it again. `upgrade`, `configure --compact` and the end of a move need none, since no command undoes them.

**Test.** `fixed/interrupted_configure_overrules_a_later_one.py` and `fixed/delayed_swap_overrules_a_later_command.py`.

**Cost.** One swap for a command that has nothing to change. It ends no epoch. In a quorum, a value that was chosen is published for a moment before it is corrected.

**Found by** an independent test of the operator's tools.
