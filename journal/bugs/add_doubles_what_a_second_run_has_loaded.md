# `load --add` doubled what a second run had loaded

**How it showed.** A load stopped at a counter that an application had created. That row was deleted, and a second run wrote it and stopped further on. `--add` then counted its 16 rows again.

**Cause.** The first refusal used up the write's only key. The second run wrote those rows without one, and so left no receipt.

**Fix.** A refusal no longer uses up a load's key, and each run renews the receipts that it finds: [the rule](../bulk-writes.md#an-increment-that-two-runs-may-send).

**Tests.** `fixed/add_doubles_what_a_second_run_has_loaded.py` and `fixed/add_doubles_a_second_run_once_the_first_is_forgotten.py`.

**Failed attempt.** A write had a sequence of keys, and took the next when one was used up. The first key's refusal expired before the second key's receipt, which a search then missed.

**Found by** an independent test of the operator's tools.
