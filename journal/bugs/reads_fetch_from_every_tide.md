# With little memory and no compactor, a read fetched from every tide

**How it showed.** In `sydney-start` 1303, nearly all reads of a replica with 1 MiB of `--memory` timed out after two minutes with no compactor.

**Cause.** The indexes of the tides filled their budget, so the filters were dropped, and then indexes too. Each read then cost up to two GETs for each tide.

**Fix.** A tide's index and filter are kept whatever the budget, if each takes at most 1 KiB. Limiting such reads by memory was tried first, and
refused reads a minute before they would have begun to time out.

**Test.** `with_little_memory_a_read_fetches_only_from_the_tides_that_may_have_its_row` in `crates/replica/tests/stalls`.

**Cost.** Up to 2 KiB beyond `--memory` for each tide since the snapshot.

**What is left.** A scan still needs a GET for each tide that is not in memory. Only a fold ends that.

**Found by** the check of the promises.
