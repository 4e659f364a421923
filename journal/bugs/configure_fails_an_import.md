# `configure` failed a running import

**How it showed.** After one that changed nothing, the import "may or may not have taken effect". After a real change it said that another import had begun.

**Cause.** The import swapped the manifest that it had read at its start, and took any later generation for a rival.

**Fix.** Its claim is its epoch and nonce, and it builds on the newest manifest. A start, a snapshot, other places or another import end the claim, each with its own message.

**Test.** `fixed/configure_that_changes_nothing_fails_an_import.py`, and `a_setting_that_is_changed_midway…`.

**Cost.** None.

**Found by** an independent test of the operator's tools.
