# `restore` reported a version that it had not restored

**How it showed.** A snapshot's name was dropped and used again. The same command said "Restored", and left the first snapshot's rows.

**Cause.** A finished restore was recognised by the text of `--at`. The tide would not do either, since two snapshots of a stopped database share it. A target that had been in use since also passed.

**Fix.** The plan names the pin's file. A target with any tide or seal is refused.

**Test.** `a_restore_that_is_run_again_succeeds_only_if_the_target_has_that_version`.

**Cost.** A restore of a snapshot that the earlier release had begun must begin again in an empty prefix.

**Found by** an independent test of the operator's tools.
