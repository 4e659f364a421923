# Planted bugs

## The problem

100,000 random runs had passed. That says either that the code is right, or that the checks cannot see
what is wrong with it. The protocol and the data types were modelled before they were written, each
rule with a switch that breaks it. So we put 49 such bugs into the real code, one at a time, and ran
the laws, random runs and scenarios of the test command. `testing/sim/planted/run` repeats it in about six
minutes on six busy cores, and its recipes say what each bug is.

**Seven of the 49 escaped every one of those checks.** With seven new scenarios, all 49 are caught. No
real bug came to light: the new scenarios passed at once with no bug on.

## What escaped, and why

| Bugs | Why | What catches them now |
|---|---|---|
| `sweep_seals`, `keep_first_seal` | They harm an owner who resumes after its log was retired and swept, and then answers "saved". No client waited more than 5 s, so by then the answer was nearly always "unknown", which is never wrong. Even the ten-minute pause missed them. | An owner is paused with a segment still to send, and its client waits for minutes. |
| `seal_is_refused`, `retired_not_covered`, `behind_is_refused` | The same impatience, and the answer to a PUT must go missing as well. | Two segments are stored unheard, then swept and falsely sealed, in a live log and in a retired one. |
| `no_takeover_check` | The standby must be paused before its seal while the *old* gatherer comes back and fills that slot. None of the 150 random runs lined that up. | Exactly that scenario. |
| `drain_trusts_old_probe` | A 404 has to be on its way during a whole write and the start of a strong read, and a hedge usually replaces one that slow. | Every answer about one log is held up for a second, hedges too. |

The oracle needed no change: once a scenario got there, it named the right promise each time. What was
lacking was a way there. `join_once` and `no_clock_in_manifest` failed only two random runs each and no
scenario. Any change to the code reshuffles the random runs, so each was given a scenario too.

The random runs are as they were. Their clients still give up within 5 s, so a long run of them says
little about what a replica answers after a long pause. That rests on the scenarios.

## Results

At `c0229b1`, with the new scenarios. The first random run is given with the promise that it breaks. The
laws run for bugs in `crates/crdt`. The scenarios run only if no law and at most five random runs fail, so
a blank does not mean that they pass. One failing test is named, the first by the alphabet.

| Bug | Random runs that fail, of 150 | The first | Law or scenario |
|---|--:|---|---|
| `ack_any_order` | 36 | seed 0, Saved |  |
| `exists_is_saved` | 44 | seed 1, Saved |  |
| `gone_is_refused` | 22 | seed 4, Refused |  |
| `seal_is_refused` | 0 |  | `paused_processes::a_false_seal_in_a_live_log_refuses_no_write` |
| `retired_not_covered` | 0 |  | `paused_processes::a_false_seal_in_a_retired_log_refuses_no_write` |
| `behind_is_refused` | 0 |  | `paused_processes::a_false_seal_in_a_live_log_refuses_no_write` |
| `restamp` | 5 | seed 56, Stamp | `paused_processes::an_owner_that_resumes_with_an_unsent_segment_is_stopped_by_the_true_seal` |
| `early_release` | 12 | seed 0, Manifest |  |
| `join_once` | 1 | seed 40, Available | `paused_processes::a_joining_replica_that_is_paused_for_the_whole_life_of_its_log_asks_again` |
| `skip_gaps` | 101 | seed 1, Answer |  |
| `retire_unsealed` | 82 | seed 0, Saved |  |
| `new_log_no_floor` | 39 | seed 0, Tidemark |  |
| `no_takeover_check` | 0 |  | `paused_processes::a_standby_that_resumes_and_seals_a_swept_slot_does_not_gather` |
| `term_is_counter` | 6 | seed 23, Answer |  |
| `strong_no_drain` | 6 | seed 31, Strong |  |
| `drain_trusts_old_probe` | 0 |  | `gathering::a_strong_read_waits_for_a_log_of_which_the_gatherer_has_only_stale_reads` |
| `reader_trusts_404` | 24 | seed 3, Convergence |  |
| `adopt_any_manifest` | 19 | seed 2, NoCrash |  |
| `no_cas` | 144 | seed 0, Manifest |  |
| `claim_by_compare` | 1 | seed 62, Manifest | `compactors::three_compactors_race` |
| `sweep_before_publish` | 150 | seed 0, Manifest |  |
| `sweep_seals` | 1 | seed 134, Saved | `paused_processes::an_owner_that_resumes_with_an_unsent_segment_is_stopped_by_the_true_seal` |
| `keep_first_seal` | 0 |  | `paused_processes::an_owner_that_resumes_with_an_unsent_segment_is_stopped_by_the_true_seal` |
| `sweep_tide_seals` | 150 | seed 0, Manifest |  |
| `sweep_any_epoch` | 5 | seed 3, Manifest | `compactors::three_compactors_race` |
| `joins_never_swept` | 38 | seed 0, Bounded |  |
| `merge_snapshot` | 2 | seed 38, Answer | `damage::a_damaged_tide_is_written_again_or_else_passed_by_way_of_the_snapshot` |
| `ignore_token` | 113 | seed 0, Session |  |
| `token_tide_only` | 111 | seed 0, Session |  |
| `no_own_log` | 101 | seed 0, Answer | The law that any history reads like the oracle |
| `no_hlc` | 25 | seed 7, Stamp | The law that any history reads like the oracle |
| `no_clock_in_manifest` | 1 | seed 23, Stamp | `gathering::a_write_beats_one_from_a_clock_a_year_ahead_although_the_gatherer_has_changed` |
| `mark_of_now` | 1 | seed 37, Answer | `compactors::two_compactors_race` |
| `tomb_at_once` | 48 | seed 4, Answer | The law that any history reads like the oracle |
| `tomb_in_upper` | 65 | seed 2, Answer | The law that any history reads like the oracle |
| `tomb_newest_only` | 13 | seed 6, Answer | The law that any history reads like the oracle |
| `stop_at_tomb` | 10 | seed 6, Answer |  |
| `dots_at_once` | 18 | seed 2, Answer | The law that any history reads like the oracle |
| `dotless_under_mark` | 3 | seed 6, Answer | The law that any history reads like the oracle |
| `removes_go` | 61 | seed 0, Answer | The law that any history reads like the oracle |
| `unset_at_once` | 2 | seed 71, Answer | The law that any history reads like the oracle |
| `unset_in_upper` | 17 | seed 2, Answer | The law that any history reads like the oracle |
| `winner_only` | 5 | seed 37, Answer | The law that any history reads like the oracle |
| `sum_under_mark` | 18 | seed 6, Answer | The law that any history reads like the oracle |
| `cache_values_only` | 47 | seed 2, Answer |  |
| `cache_survives_gap` | 10 | seed 7, Answer |  |
| `overlay_overlaps` | 126 | seed 0, Answer |  |
| `if_exists_saved_only` | 22 | seed 6, IfExists |  |
| `if_exists_then_stamp` | 8 | seed 6, IfExists |  |

`mark_of_now` is the weakest catch. No scenario aims at it: at three commits it failed one or two
random runs, and one or more scenarios about something else, not always the same. `adopt_any_manifest`
mostly ends in an overflow check, when the replica goes back in time; four random runs break `Tidemark`.

All 36 bugs that were added for lost objects, clocks, slowness, keyed writes and expiry were run again
at `3419fd5`. One escaped, and now has [a scenario](expiry.md). `joins_stay` is caught only by a scenario about
throttling, which is weak. `--check` only matches text: one recipe had stopped compiling unnoticed.

## How they are planted

**One build with a switch for each bug**, in a scratch copy. A patch for each would mean 49 builds,
at 15 to 50 s apiece. Switches in the product's own source, behind a feature, would clutter its most
delicate lines and could reach a release. Recipes only insert text, so they all fit in one tree, and
a run with none on shows that they do nothing while off.

**A wrong catch.** `skip_gaps` first failed 103 random runs, the first by tripping an assertion about the
probing schedule that the recipe had upset. That proved nothing about gaps. With the recipe fixed,
it is caught by a wrong answer.

## Where the code differs from the models

A strong read here asks for a drain through its own log, so `drain_trusts_old_probe` and
`reader_trusts_404` stand in for the switches `drained_any_order` and `strong_trusts_404`.
`no_clock_in_manifest` loses the timestamp at a takeover, since a manifest that differs from its tide
would be caught at once for that alone. `claim_by_compare` compares generations, since simulated
compactors never share a name. `merge_snapshot` merges cached rows only.

Six switches were not planted: `write_before_cover`, `floor_is_now`, `token_names_new_log`,
`first_try_refused`, `unset_by_seen` and `unset_by_clock`. Each needs state that the code does not
keep, such as an old log beside the new one, a count of attempts, or the wall time of a tide.

The bugs were tried on the simulator and the laws only, and not on the tests with real processes.

## The latest run

A run on the tree with 117 recipes was stopped by a time limit after 116. Each of those was caught by a random run, a law or a scenario.

At `3b70dde`, after [the redesign](redesign.md), all 142 were caught, and no check failed with no bug switched on.
