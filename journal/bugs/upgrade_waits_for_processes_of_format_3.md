# `upgrade` from format 3 failed because of replicas that could no longer run

**How it showed.** With the new feature "keys by rows", `upgrade` migrated a database of format 3, and then failed because its killed replicas lacked that feature. It was never released.

**Cause.** Every log that is not retired counted as a live process.

**Fix.** A process that lacks a feature which is already on cannot run, and so holds nothing back.

**Test.** `test_rows_and_keys_survive_the_upgrade[killed]`.

**Found by** CI.
