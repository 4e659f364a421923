# `load --add` doubled what a second run had loaded

**How it showed.** A load stopped at a counter that an application had created. That row was deleted, and a second run wrote it and stopped further on. `--add` then counted its 16 rows again.

**Cause.** The first refusal used up the write's only key. The second run wrote those rows without one, and so left no receipt.

**Fix.** A write has a sequence of keys, and takes the next when one is used up (`bulk/src/load/first.rs`). A search for its receipt ends at the first key that was unused, which the tide of the refusal shows. The path without a receipt is gone.

**Test.** `fixed/add_doubles_what_a_second_run_has_loaded.py`.

**Cost.** For each 16 rows, one more request for each earlier run that was refused or had a flag.

**Left.** The first key's refusal expires before the second key's receipt. So `--add` misses the second run if it comes more than `remember` after the first. To look further ahead does not help: asking for a key uses it up, which moves the next write just as far. That needs a request which only reads a receipt.

**Found by** an independent test of the operator's tools.
