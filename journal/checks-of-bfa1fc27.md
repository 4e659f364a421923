# The independent checks of `bfa1fc27`

Each was made by someone who wrote none of the code, on real processes, on one busy machine. [Random runs](rare-failures.md) and [the cost](cost-of-fixes.md) have their own pages.

| Part | What ran | Result |
|---|---|---|
| The core | 74 runs under faults in all three layouts, with two pauses of ten minutes in each: 381,000 saved writes and 1.38 million reads. They cover 134 of 309 promises, some only in part. | No record had a lost write or a wrong answer. `split-views` 91025 had seven timeouts, which were not traced. Aimed tests found five bugs, four of them around [a quorum's emptied place](bugs/slowly_emptied_place_counts_as_filled.md). |
| The clients | Four runs under faults, with old and new libraries: 13,084 saved writes. The 240 tests of the libraries and examples of `9cd28e54`. | Those tests pass against this server. With the new libraries they pass once 13 are adapted, which use a stand-in or a private function. Four finds: [forked clients](bugs/forked_rust_clients_make_the_same_keys.md), [a saved write that was called refused](bugs/saved_write_is_called_refused_after_a_new_token.md), and two gaps in the changelog. |
| The tools | The README's example, the runbook's procedures in 27 runs, and about 400 chained steps. Databases of `9cd28e54` in all three layouts, after a kill and by a rolling upgrade. | No new bug. Three failures were not confirmed: `verify` named damage just after `repair` had found none, a resent write lacked `replayed`, and one `repair` after a rollback failed. |
| Earlier bugs | 135 reproductions | 134 pass. One cannot set up its case, and passes once it resends its writes. |

Two further tests then tried to break the fixes, and made nine finds. Three were regressions: [slow reads in an outage](bugs/every_read_of_an_outage_visits_every_region.md),
[an interrupted `init`](bugs/emptied_place_counts_before_any_compactor_ran.md), and [a place that is emptied twice](bugs/slowly_emptied_place_counts_as_filled.md), which is open. Nobody tried to break the fixes of those nine.

## Timers and adaptive rules

| | `9cd28e54` | After those fixes |
|---|--:|--:|
| Constants of the type `Duration` in `crates`, without the files of tests | 418 | 482 |
| Linked rows of [the adaptive rules](../docs/protocol/adaptive-rules.md) | 38 | 42 |
