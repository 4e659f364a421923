# Planted bugs

## The problem

100,000 random runs had passed. That says either that the code is right, or that the checks cannot see
what is wrong with it. The protocol and the data types were modelled before they were written, each
rule with a switch that breaks it. So we put 49 such bugs into the real code, one at a time, and ran
the laws, random runs and scenarios of the test command. `testing/sim/planted/run` repeats it,
and its recipes say what each bug is. [The latest run](#the-latest-run) had 346.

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

## Earlier runs

A run on the tree with 117 recipes was stopped by a time limit after 116. Each of those was caught by a random run, a law or a scenario.

At `3b70dde`, after [the redesign](redesign.md), all 142 were caught, and no check failed with no bug switched on.

## What the fixes had hidden

At `05f765e`, after [the fixes](bugs/README.md), seven of the 185 passed 150 random runs and the scenarios that aim at them. The other scenarios
were not tried on those seven. Four now have a new scenario, and three a wider recipe. The new scenarios pass with no bug on, so no real bug came to light.

| Bug | Why it passed | What changed |
|---|---|---|
| `restamp` | A write that was sent is no longer refused when its log ends, so the bug touches only unsent writes. | A scenario seals a log in a stream of writes. |
| `drain_trusts_old_probe` | The drain also looks at the next slot, and finds the write in its carrier. | A scenario loses that carrier. |
| `endless_signs_of_life` | Heartbeats also end when no byte moves, and the old scenario moves none. | A scenario has an upload that moves, but too slowly. |
| `no_objection` | The clock also stays within 12 s of the confirmed time, so it does not step ahead. It only stops stepping, and loses 1%. | A scenario checks the clock after ten minutes. |
| `overlay_overlaps` | The replica also forgets its own writes as soon as a tide covers them. | The recipe removes both. |
| `overdue_404_counts` | The age of an answer has its own test of whether a 404 is overdue. | The recipe changes the function that both tests call. |
| `miss_behind_seal` | The age of an answer no longer rests on the estimate that the bug spoils. | The recipe also takes the age from that estimate. That part alone fails neither the scenario nor a random run. |

For the last three, no test is known to notice if only the older defence is removed.

## Earlier runs

At `a9de706`, all 185 were caught, in 26 CPU minutes with the build. With no bug on, no law, random run or scenario failed there.

At `5ab5c7f`, 185 of 186 were caught. `loss_not_stored` passed its scenario, because `repair` now stores a second copy of its report.
Its recipe now leaves out both, so **all 186 are caught**: 128 by a scenario, 46 by a random run and 12 by a law. The run with no bug on was not repeated.

With [the pasts](pasts.md), their 16 new bugs and 20 older ones in the changed code were tried. `guard_by_seen` passed the random runs,
so it got a scenario. All 36 are caught. The other bugs were not tried again.

## The latest run

On `adef7ef8`, all 346 were tried, and **335 were caught**: 237 by a directed test, 85 by a random run and 13 by a law. That includes every bug of the quorum, its moves and its commands.

It was not `run` itself, but the same recipes in a debug build, with a limit of time for each bug, on four to six busy cores.

**The other 11 now each fail a scenario,** on `d8c8bd50`. Each scenario passes seeds 0 to 47 with no bug on. With its bug, it was tried on each of seeds 100 to 111.

| Bug | Why it escaped | How it fails now | Seeds of 12 |
|---|---|---|--:|
| `ignore_gatherer` | The reaper's log reports the same clock. The new scenario has no reaper. | The time by which keys expire is ten years ahead. The oracle sees that before the retry is sent. | 12 |
| `closed_by_own_clock` | The home's segment must land after the fast path has ended, and before a seal. | A write counts twice. | 12 |
| `if_exists_then_stamp` | The delete must arrive within 20 ms. | An update is stored although its row is gone. | 12 |
| `index_repeats_tides` | The index is ahead of the rows only if tides come while the local snapshot is stored. | A query fails, since the index does not add up. | 12 |
| `reverse_skips_blocks` | The scan must need more than 32 keys of one block. | A page lacks rows. | 12 |
| `reap_then_stamp` | The extension must arrive during a cold read of the reaper. | A row is deleted that is not due. | 12 |
| `mirror_damage_is_final` | The reader falls back on another mirror. The new scenario damages both. | A read fails. | 12 |
| `absent_process_believes_manifest` | A swap also reads the pointer to the newest copy, and an age also counts the gatherer's silence. The new scenario puts back the pointer too. | A second history begins. | 9 |
| `term_is_counter` | Each of two standbys must win some of the term's slots. | A saved write is lost. | 11 |
| `waits_for_ever` | A second defence: no write is stamped after `MAX_WRITE_WAIT`. **The recipe now removes both.** | A write counts twice. | 12 |
| `old_receipt_wins` | A second defence: `drop_seen_by` has dropped the old receipt already. **The recipe now removes both.** | A write counts twice. | 12 |

The scenarios of the last two pass if either defence alone is removed.
A first scenario for `absent_process_believes_manifest` checked the age of reads. It failed by only 0.1 s, and passed after a small change, so it was replaced.

`first_gathered_wins` and `slow_retry` both inserted a variable `own`, so that one hid the other. Each now has its own name, and counts a write twice on 12 of 12 seeds.

**The recorded scenarios of 217 other bugs were run again on `d8c8bd50`, and 19 passed.** The catches by a random run, a law or a test of `places` or `admin` were not tried again.
Of the 162 scenarios that failed, 87 were seen to pass in the same build with no bug on; there was no time for the others.

- Two had recipes that no longer did what they say, and now fail on 12 of 12 seeds. `ignore_store` now also leaves the store's clock out of the first value of the minimum.
  `keep_ended_logs` kept a reading with no time left, which counts as a note and not as a clock.
- `two_answers_show_absence` fails another scenario, but on only 2 of 12 seeds.
- **The other 16 now each fail a scenario.** Each scenario passes seeds 0 to 119 with no bug on. With its bug, it was tried on seeds 0 to 47.

| Bug | Why it escaped | How it fails now | Seeds of 48 |
|---|---|---|--:|
| `promised_by_two` | The standby's requests timed out in its long pause, so it read the votes again. The new pause is short. | A manifest is chosen out of order. | 47 |
| `dead_winner_blocks` | A second defence: each standby looks once for an abandoned swap. That look now fails. | Nobody takes over. | 48 |
| `old_seals_not_copied` | The owner also met London's seal, and rule L7 stops it without any. | By the rule: a place lacks the seal. | 47 |
| `two_seals_end_a_log` | The same, and the lost seal's twin was left. | By the rule: a place lacks the seal. | 48 |
| `seals_outvote` | After its pause the owner sent the segment to all three places, so there were never two seals. | A log is retired before its end. | 48 |
| `heal_any_seal` | The same, and the twin kept the segment. | A log is retired before its end. | 48 |
| `slow_download_is_silence` | The download must outlast the seal, and no standby with a fast link may take over. | A log is retired before its end. | 48 |
| `damaged_seal_proves_tide` | A proof needs the twin too. Both are now damaged. | A read shows a tide that does not count. | 48 |
| `two_404s_are_all` | The near place kept the twins and the later tides. | A replica never gets the tide. | 46 |
| `one_404_is_absence` | The near place kept the twins. | An age is too low. | 48 |
| `two_404s_give_the_age` | The same. | An age is too low. | 48 |
| `stamp_by_store` | **The recipe did nothing.** Beside that of `trust_wall_clock`, its `&&` bound only that bug's switch. It now returns early. | A timestamp is not the time of arrival. | 48 |
| `one_early_date_is_believed` | A second defence: a wall clock that agrees with the last tide is used. It is now wrong. | A timestamp is ten years early. | 48 |
| `takeover_keeps_manifest` | A second defence: the compactor undoes its swap (X4d). It now cannot read files or tides. | The replicas do not become ready. | 48 |
| `swap_again_unchecked` | The same scenario. The compactor's other checks could stop it or undo the swap. | The replicas do not become ready. | 48 |
| `newest_copy_needs_list` | A second defence: without LIST the process waits (X5d). It must now stop and name the manifest. | It does not stop. | 48 |

The catch of `slow_download_is_silence` has little room. Its link has 520 kB/s. At 600 the bug escapes on half of the seeds, and at 450 [an open bug](bugs/slow_download_makes_a_place_seem_down.md) begins to fail the scenario.

The earlier scenario of `old_seals_not_copied` misses its last deadline on seed 98 of 120, with no bug on. The owner needs 5.7 s to learn of its new log, which is then retired, since `retire-after` is 5 s there.

These notes are on the run at `adef7ef8`:

- **With no bug on,** each seed below passes. `mirrors` 12 does not, so its failure was not counted for `mirror_damage_is_final`. The scenarios had their run without bugs in another build.
  That of `drain_keeps_old_end` then still timed out at one seed, but the bug fails it earlier, by a wrong answer.
- **Some are caught by the rule and not by its harm.** The tests of the register and of silence, and those of `adopt_over_seal`, `log_moves_at_once`, `old_files_not_copied`, `old_term_sealed_in_new_places` and `promoted_logs_unsealed`, assert what is stored or asked.
  A few others, such as `skip_gaps`, have stopped at the product's own assertion.
- **A catch by a high seed is weak,** since a change that shifts the random runs may let the bug escape.

`run` reads the table below, and first tries the test that it names. Then come the laws, the random runs and all scenarios, until one check fails. So other checks may catch a bug too.

| Bug | Caught by |
|---|---|
| `term_is_counter` | `takeovers::of_two_standbys_that_seal_the_same_slot_only_one_stores_tides` |
| `mirror_damage_is_final` | `mirrors::a_file_that_is_damaged_in_every_mirror_is_read_at_home` |
| `absent_process_believes_manifest` | `histories::a_process_that_resumes_alone_on_an_old_manifest_begins_no_second_history` |
| `reap_then_stamp` | `expiry::an_extension_holds_although_it_arrives_while_the_reaper_reads_its_row` |
| `old_receipt_wins` | `plain_keys::a_key_counts_again_after_its_receipt_has_expired_and_then_has_a_new_one` |
| `waits_for_ever` | `plain_keys::an_attempt_that_arrives_in_time_does_not_count_however_long_it_looks_for_its_receipt` |
| `reverse_skips_blocks` | `indexes::a_scan_in_reverse_finds_every_row_of_a_block_that_has_many` |
| `index_repeats_tides` | `indexes::a_row_counts_once_although_its_tide_is_read_again_after_a_restart` |
| `if_exists_then_stamp` | `waiting_writes::no_update_in_a_dense_stream_is_saved_once_its_replica_has_the_delete` |
| `closed_by_own_clock` | `keyed::a_write_counts_once_although_its_home_sends_it_after_every_clock_has_closed_its_key` |
| `ignore_gatherer` | `keyed::a_correct_gatherer_keeps_the_store_and_all_replicas_from_expiring_a_key_early` |
| `latest_from_answer` | `clocks::a_fast_machine_that_is_alone_for_a_moment_spoils_neither_the_clock_nor_the_order` |
| `bounds_never_replaced` | `expiry::rows_expire_on_time_again_once_the_store_that_carried_the_clock_ahead_is_corrected` |
| `one_date_is_believed` | `clocks::single_wrong_dates_do_not_confirm_machines_that_are_ahead` |
| `ignore_store` | `expiry::no_row_expires_early_although_every_machine_is_years_ahead_and_then_the_store` |
| `ignore_logs` | `expiry::one_correct_replica_keeps_all_else_that_runs_fast_from_deleting_a_row_early` |
| `forget_ended_logs` | `expiry::the_only_correct_replica_holds_expiry_back_through_its_restart` |
| `keep_ended_logs` | `clocks::the_dead_logs_of_a_restarted_fleet_hold_back_only_expiry_and_only_until_soon_after_their_end` |
| `uptime_by_timer` | `plain_keys::a_timer_that_runs_fast_or_jumps_does_not_use_up_a_key` |
| `uptime_by_store` | `expiry::one_correct_replica_keeps_all_else_that_runs_fast_from_rejecting_a_key_early` |
| `trust_wall_clock` | clocks seed 1, Order |
| `stamp_by_store` | `wrong_times::single_dates_that_are_years_early_lower_no_timestamp` |
| `one_early_date_is_believed` | `wrong_times::single_dates_that_are_years_early_lower_no_timestamp_although_the_wall_clock_is_wrong` |
| `tide_confirms_any_date` | `wrong_times::a_date_that_is_ahead_raises_no_timestamp_although_the_first_one_was_too_early` |
| `old_lead_returns` | `wrong_times::a_timestamp_that_was_far_ahead_is_not_given_again_when_the_true_time_comes_near_it` |
| `lead_lasts` | `clocks::a_replica_that_is_years_ahead_together_with_the_store_does_not_spoil_the_order_of_writes` |
| `expire_by_any_clock` | `wrong_times::a_duration_is_refused_while_the_wall_clock_and_the_stores_are_far_apart` |
| `expire_after_set_back` | `wrong_times::a_duration_is_refused_after_the_replica_and_the_store_are_set_back_while_one_machine_is_not` |
| `strong_keeps_timestamp` | `pasts::a_keyed_strong_write_brings_no_row_back_and_every_attempt_is_told_so` |
| `keys_before_horizon` | `wrong_times::the_keys_of_a_library_work_at_their_home_and_elsewhere_during_and_after_any_wrong_clocks` |
| `home_reopens` | `wrong_times::a_home_whose_clocks_are_set_back_does_not_count_a_key_again` |
| `new_log_is_open` | `wrong_times::a_slow_replica_that_gets_the_log_which_a_used_key_names_does_not_count_that_key_again` |
| `clock_before_1970_is_no_reading` | `wrong_times::a_clock_that_is_set_back_to_1970_still_counts` |
| `one_date_moves_expiry` | `slowest_clock::one_wrong_date_after_a_jump_of_the_timer_does_not_confirm_machines_that_are_ahead` |
| `promoted_logs_unsealed` | `promote::a_segment_that_a_paused_owner_sends_after_a_move_meets_a_seal` |
| `promoted_segments_left` | `promote::a_former_home_is_never_used_again_and_the_home_can_move_twice` |
| `promoted_tides_left` | `promote::a_move_copies_the_tides_and_the_files_that_the_mirror_lacks` |
| `forced_keeps_id` | `promote::a_forced_promotion_lacks_under_a_second_and_keeps_the_old_fleet_out` |
| `working_quorum_promoted` | `quorum_places::the_last_place_is_promoted_and_no_process_starts_on_both_databases` |
| `no_whole_snapshot` | `quorum_places::the_last_place_is_promoted_although_it_lacks_its_newest_file` |
| `mirror_checked_once` | `promote::a_forced_promotion_lacks_under_a_second_and_keeps_the_old_fleet_out` |
| `starts_on_two_databases` | `quorum_places::the_last_place_is_promoted_and_no_process_starts_on_both_databases` |
| `applied_tide_not_rechecked` | `quorum_places::every_process_exits_when_all_places_go_back_with_or_without_a_manifest_between` |
| `guard_receipt_only` | conditions seed 0, Conditions |
| `guard_rows_only` | conditions seed 0, Once |
| `guard_tested_only` | conditions seed 0, Conditions |
| `guard_changed_only` | conditions seed 0, Conditions |
| `false_at_once` | conditions seed 0, Conditions |
| `false_unguarded` | conditions seed 0, Conditions |
| `rivals_in_one_tide` | conditions seed 1, Conditions |
| `retry_old_verdict` | conditions seed 1, Conditions |
| `conditional_fast_path` | conditions seed 0, Conditions |
| `conditional_ignores_token` | conditions seed 3, Stamp |
| `past_of_arrival` | conditions seed 0, Conditions |
| `guards_not_stored` | conditions seed 0, Saved |
| `large_verdict_kept` | `conditions::a_row_that_is_too_large_to_cache_is_judged_by_its_elements` |
| `missing_row_unconfirmed` | conditions seed 4, Strong |
| `gives_up_too_soon` | `conditions::a_write_just_after_its_replica_has_saved_the_row_is_proposed_only_once` |
| `no_own_log` | the law `reads_match_the_oracle_after_any_gathering_and_merging` |
| `rank_all_values` | the law `cost::a_register_with_many_values_and_many_writes_that_have_each_seen_one` |
| `set_sees_only_tides` | the law `cost::a_register_with_many_values_and_many_writes_that_have_each_seen_one` |
| `mark_of_now` | `compactors::a_compactor_is_killed_at_every_one_of_its_requests` |
| `tomb_at_once` | the law `reads_match_the_oracle_after_any_gathering_and_merging` |
| `tomb_in_upper` | the law `reads_match_the_oracle_after_any_gathering_and_merging` |
| `tomb_newest_only` | the law `reads_do_not_depend_on_the_order_in_which_logs_are_gathered` |
| `stop_at_tomb` | faults seed 28, Answer |
| `dots_at_once` | the law `reads_match_the_oracle_after_any_gathering_and_merging` |
| `dotless_under_mark` | faults seed 8, Answer |
| `removes_go` | the law `reads_match_the_oracle_after_any_gathering_and_merging` |
| `unset_at_once` | the law `reads_match_the_oracle_after_any_gathering_and_merging` |
| `unset_in_upper` | faults seed 3, Answer |
| `winner_only` | the law `cost::a_register_with_many_values_and_many_writes_that_have_each_seen_one` |
| `sum_under_mark` | the law `reads_match_the_oracle_after_any_gathering_and_merging` |
| `cache_values_only` | faults seed 6, Answer |
| `cache_survives_gap` | faults seed 25, Answer |
| `cached_while_staging` | `large_tides::a_row_that_is_first_read_while_a_large_tide_is_applied_does_not_miss_that_tide` |
| `overlay_overlaps` | faults seed 3, Answer |
| `key_list_ends_early` | `scans::pages_of_queues_are_right_while_tides_pile_up_and_are_folded` |
| `layer_opened_late` | `scans::pages_of_queues_are_right_while_tides_pile_up_and_are_folded` |
| `summary_misses_block` | faults seed 0, Answer |
| `older_deletes_skipped` | faults seed 29, Answer |
| `written_after_delete_skipped` | faults seed 1, Answer |
| `prefix_not_in_filter` | `scans::pages_of_queues_are_right_while_tides_pile_up_and_are_folded` |
| `mirror_proves_tide` | `early_tides::a_tide_in_both_mirrors_does_not_count_if_a_seal_has_won_at_home` |
| `mirror_404_trusted` | `early_tides::a_mirror_that_fails_delays_few_tides_and_only_in_its_region` |
| `tide_waits_for_mirrors` | `early_tides::tides_are_read_in_their_region_and_show_no_later_than_with_one_bucket` |
| `early_tides_not_swept` | `early_tides::the_tides_in_a_mirror_are_swept` |
| `pins_not_kept` | history seed 0, Manifest |
| `sweep_before_reading_pins` | history seed 0, Manifest |
| `pin_holds_nothing` | history seed 22, Manifest |
| `packs_not_live` | history seed 0, Manifest |
| `pin_older_manifest` | `history::a_snapshot_that_is_stored_slowly_pins_no_manifest_that_has_been_replaced` |
| `named_in_same_epoch` | history seed 0, Manifest |
| `snapshot_without_ungathered` | `history::a_snapshot_has_the_saved_writes_that_nobody_has_gathered` |
| `stand_in_skips_packs` | history seed 4, Manifest |
| `drop_pin_early` | history seed 2, Manifest |
| `off_keeps_pins` | history seed 28, Answer |
| `drop_frees_nothing` | `history::a_snapshot_outlives_its_files_and_a_drop_frees_them` |
| `pinned_files_not_healed` | `history::each_file_of_the_history_survives_its_loss_and_is_stored_again` |
| `restore_skips_last_tide` | history seed 0, Answer |
| `list_has_first_change` | `history::a_watch_resumes_within_a_pack_and_goes_through_several_rounds` |
| `round_skips_packs` | `history::a_watch_resumes_within_a_pack_and_goes_through_several_rounds` |
| `index_ignores_deletes` | indexes seed 1, Answer |
| `index_forgets_tombstones` | indexes seed 1, Answer |
| `index_forgets_evictions` | indexes seed 6, Answer |
| `index_skips_unclaimed_tides` | indexes seed 40, Answer |
| `index_follows_unclaimed` | indexes seed 40, Answer |
| `index_skips_tides` | `indexes::an_index_that_has_missed_tides_is_built_again_while_its_rows_change` |
| `index_not_saved_first` | `indexes::an_index_survives_a_kill_at_any_moment_without_a_build` |
| `query_without_own_writes` | indexes seed 1, Answer |
| `cursor_repeats_row` | indexes seed 2, Answer |
| `query_ignores_prefix` | indexes seed 2, Answer |
| `index_stalls_tides` | `indexes::a_disk_that_crawls_or_is_full_costs_the_index_and_not_the_tides` |
| `no_ruling` | keyed seed 3, Once |
| `same_tide` | keyed seed 3, Once |
| `trust_new_term` | `conditions::exactly_one_claim_wins_even_if_the_gatherer_dies_during_the_race` |
| `older_generation_ignored` | keyed seed 3, Once |
| `show_proposals` | keyed seed 0, Answer |
| `only_adds_move` | the law `reads_match_the_oracle_after_any_gathering_and_merging` |
| `only_deletes_move` | the law `reads_match_the_oracle_after_any_gathering_and_merging` |
| `sees_only_tides` | `proposals::a_proposal_has_seen_its_own_operations_and_the_ordinary_writes_before_it` |
| `keeps_removed_add` | `proposals::a_proposal_has_seen_its_own_operations_and_the_ordinary_writes_before_it` |
| `proposal_always_first` | keyed seed 3, Once |
| `receipt_names_log` | `keyed::two_attempts_whose_tide_is_swept_unread_are_not_both_told_that_they_were_first` |
| `home_repeats_first` | keyed seed 3, Once |
| `miss_unconfirmed` | `proposals::a_keyed_if_exists_finds_a_row_that_was_just_saved_elsewhere` |
| `strong_key_ignored` | `proposals::a_strong_write_has_seen_a_delete_that_was_just_saved_elsewhere` |
| `strong_write_ignored` | `proposals::a_strong_write_has_seen_a_delete_that_was_just_saved_elsewhere` |
| `answer_when_saved` | keyed seed 0, Saved |
| `no_receipt_check` | keyed seed 3, Once |
| `look_then_stamp` | keyed seed 7, Once |
| `no_refusal_receipt` | keyed seed 0, Once |
| `no_age_limit` | `keyed::a_key_is_rejected_once_its_receipt_may_be_gone` |
| `age_by_wall` | `keyed::one_machine_that_is_ahead_admits_no_key_whose_receipt_would_never_expire` |
| `plain_by_clock` | `plain_keys::a_key_counts_again_after_its_receipt_has_expired_and_then_has_a_new_one` |
| `outage_counts` | `plain_keys::an_outage_of_the_whole_database_does_not_use_up_a_key` |
| `until_from_seen` | `plain_keys::a_key_keeps_the_remember_under_which_it_counted` |
| `no_margin` | `plain_keys::a_key_counts_again_after_its_receipt_has_expired_and_then_has_a_new_one` |
| `answers_for_ever` | `plain_keys::an_attempt_that_counts_while_its_replica_is_paused_for_long_is_not_refused` |
| `expired_answers` | keyed seed 33, Once |
| `plain_drop_by_now` | `plain_keys::a_key_counts_again_after_its_receipt_has_expired_and_then_has_a_new_one` |
| `plain_never_dropped` | `plain_keys::a_key_keeps_the_remember_under_which_it_counted` |
| `horizon_falls` | `plain_keys::a_key_keeps_the_remember_under_which_it_counted` |
| `remember_ignored` | `plain_keys::a_key_keeps_the_remember_under_which_it_counted` |
| `home_forgets` | keyed seed 3, Once |
| `home_for_ever` | keyed seed 3, Once |
| `no_fence` | keyed seed 6, Once |
| `fence_at_once` | keyed seed 3, Once |
| `first_gathered_wins` | `keyed::a_write_whose_home_fails_is_saved_once_within_seconds_in_an_idle_fleet_and_a_busy_one` |
| `slow_retry` | `keyed::a_write_whose_home_fails_is_saved_once_within_seconds_in_an_idle_fleet_and_a_busy_one` |
| `reap_at_once` | `expiry::an_extension_that_arrives_in_time_and_waits_for_its_key_holds` |
| `reap_by_new_clock` | `expiry::an_extension_that_is_made_in_time_holds_although_the_clock_was_once_carried_ahead` |
| `reap_plain_delete` | `expiry::a_row_that_is_written_again_survives_a_reaper_that_resumes_with_its_delete` |
| `seal_holes` | `holes::a_hole_that_no_probe_crosses_is_neither_read_past_nor_sealed_while_list_fails` |
| `seal_refilled` | `lost_segments::a_slot_that_is_filled_again_during_the_gatherers_check_is_not_sealed` |
| `saved_without_carrier` | `overlap::a_write_is_not_saved_unless_the_next_segment_is_stored` |
| `nothing_carried` | `overlap::a_busy_log_goes_on_behind_a_lost_segment` |
| `carried_floor` | `overlap::a_segment_is_read_with_its_own_floor_from_a_carrier_that_has_seen_later_tides` |
| `one_seal_ends_log` | `overlap::a_busy_log_goes_on_behind_a_lost_segment` |
| `pair_after_vector` | `overlap::a_false_seal_and_a_seal_on_a_lost_segment_are_no_pair` |
| `owner_stops_first` | `overlap::an_owner_keeps_its_seals_while_its_last_puts_can_still_save_a_write` |
| `sweep_one_seal` | `overlap::an_owner_that_resumes_saves_nothing_whichever_of_its_two_seals_is_lost` |
| `drain_reads_one_slot` | `overlap::a_replica_that_starts_has_a_saved_write_whose_segment_is_lost` |
| `quiet_log_unchecked` | `overlap::a_saved_write_whose_segment_is_lost_appears_without_a_drain` |
| `sealing_stops` | `overlap::a_seal_that_lands_on_a_lost_segment_does_not_end_the_log` |
| `stalled_until_saved` | `overlap::a_quiet_log_takes_writes_while_no_tide_includes_its_last_segment` |
| `drain_ends_at_hole` | `holes::a_hole_that_no_probe_crosses_is_neither_read_past_nor_sealed_while_list_fails` |
| `takeover_forgets_strong_read` | `holes::a_strong_read_does_not_pass_over_a_hole_after_a_takeover` |
| `drain_never_lists` | `holes::a_hole_that_no_probe_crosses_is_neither_read_past_nor_sealed_while_list_fails` |
| `any_seal_ends_log` | `holes::a_seal_in_a_hole_of_a_dead_owners_log_waits_for_repair` |
| `ends_without_listing` | `holes::a_hole_that_no_probe_crosses_is_neither_read_past_nor_sealed_while_list_fails` |
| `any_seal_is_the_owners` | `holes::a_seal_in_a_hole_of_a_dead_owners_log_waits_for_repair` |
| `mark_needs_failed_list` | `holes::a_log_that_has_lost_all_its_last_segments_does_not_end_below_its_mark` |
| `owner_is_not_asked` | `strong_reads::strong_reads_go_on_without_list_while_no_replica_has_died` |
| `start_waits_for_listing` | `strong_reads::only_strong_reads_wait_for_the_listing_of_a_dead_log` |
| `swap_trusts_recent_read` | `histories::a_standby_that_never_read_the_newer_manifest_stops_at_an_old_one` |
| `verify_skips_copies` | `lost_tides::verify_names_a_lost_copy_and_no_other_while_tides_are_stored_and_swept` |
| `emptied_is_kept` | `lost_segments::a_hole_in_a_dead_owners_log_is_not_sealed_but_waits_for_repair` |
| `seal_stays_in_hole` | `holes::the_owner_replaces_a_seal_that_has_landed_in_a_hole` |
| `verify_trusts_any_seal` | `holes::a_seal_in_a_hole_of_a_dead_owners_log_waits_for_repair` |
| `loss_not_stored` | `holes::an_interrupted_repair_leaves_a_report_and_a_hole_that_is_not_sealed` |
| `given_up_is_saved` | `log_ends::a_write_that_repair_has_given_up_before_a_gap_is_not_called_saved_later` |
| `segments_attest_nothing` | `holes::a_hole_that_no_probe_crosses_is_neither_read_past_nor_sealed_while_list_fails` |
| `owner_ignores_loss` | `lost_segments::a_lost_segment_is_stored_again_after_its_owner_has_moved_to_another_log` |
| `silent_early_end` | `lost_segments::an_owner_who_saved_behind_two_lost_seals_raises_an_alarm_although_its_log_is_sealed_again` |
| `ignore_later_tides` | `lost_tides::a_tide_that_is_lost_with_its_copy_is_not_sealed_but_waits_for_repair` |
| `seal_not_restored` | `lost_tides::a_lost_seal_between_two_terms_is_put_back` |
| `slot_first` | `lost_tides::no_tide_counts_before_it_has_a_copy` |
| `seal_over_copy` | `lost_tides::a_standby_that_dies_between_its_seals_two_puts_causes_no_alarm` |
| `sweep_seal_copies` | `scrubbing::the_seal_of_an_old_term_and_its_copy_are_put_back` |
| `passed_tide_stays_lost` | `lost_tides::a_replica_that_gives_up_its_local_snapshot_puts_back_a_lost_tide_that_all_have_passed` |
| `damage_stays` | `lost_tides::a_damaged_last_tide_of_a_dead_gatherer_is_replaced_by_its_copy` |
| `joins_need_list` | `partial_outages::a_far_replica_checks_its_local_snapshot_in_time_without_list` |
| `tides_not_pinned` | `cold_reads::a_busy_row_can_be_read_although_the_tides_of_one_fetch_exceed_the_memory` |
| `any_local_copy` | `histories::replicas_that_keep_their_disks_follow_a_restored_bucket` |
| `never_halt` | `rollbacks::a_replica_that_was_paused_during_a_rollback_stops_and_names_what_it_saved` |
| `joins_stay` | `expiry::rows_expire_in_time_while_no_join_request_can_be_deleted` |
| `no_sign_of_life` | `takeovers::a_gatherer_that_sends_heartbeats_but_never_stores_its_tide_is_replaced` |
| `endless_signs_of_life` | `takeovers::a_gatherer_whose_upload_moves_but_is_too_slow_is_replaced` |
| `waits_never_grow` | `takeovers::small_segments_do_not_hide_that_no_gatherer_lasts_long_enough_for_the_large_ones` |
| `damage_is_backlog` | `restarts::a_damaged_segment_that_waits_for_repair_does_not_keep_a_replica_from_starting` |
| `waits_never_shrink` | `takeovers::a_log_that_waits_for_repair_does_not_make_takeovers_slower` |
| `publish_rolled_back_tides` | `histories::a_compactor_checks_for_a_rollback_however_slow_its_reads_and_listings_are` |
| `short_rollback_is_a_loss` | `rollbacks::running_processes_stop_after_a_short_rollback` |
| `few_tides_rechecked` | `rollbacks::running_processes_stop_after_a_rollback_of_one_write_in_a_quiet_database` |
| `unlisted_rollback_unchecked` | `histories::a_compactor_checks_for_a_rollback_however_slow_its_reads_and_listings_are` |
| `retire_with_segments` | `lost_segments::verify_names_a_lost_segment_of_a_log_that_the_gatherer_found_sealed` |
| `log_end_ignored` | `lost_segments::an_owner_who_saved_behind_two_lost_seals_raises_an_alarm_although_its_log_is_sealed_again` |
| `follow_replaced_seal` | `histories::a_replica_that_waits_behind_a_seal_which_was_rolled_back_stops` |
| `ended_log_not_mended` | `lost_segments::a_lost_segment_is_stored_again_after_its_owner_has_moved_to_another_log` |
| `takeover_keeps_manifest` | `histories::a_swap_from_before_a_rollback_fails_although_its_compactor_reads_no_tide_or_file` |
| `swap_again_unchecked` | `histories::a_swap_from_before_a_rollback_fails_although_its_compactor_reads_no_tide_or_file` |
| `overdue_404_counts` | `lost_tides::a_lost_tide_whose_copy_is_swept_does_not_make_old_answers_fresh` |
| `no_twin` | `twins::a_twin_that_is_restored_after_its_file_was_swept_is_swept_too` |
| `twin_not_read` | `twins::only_a_few_of_many_replicas_upload_a_file_that_all_find_lost` |
| `twin_not_restored` | `twins::only_a_few_of_many_replicas_upload_a_file_that_all_find_lost` |
| `twins_not_listed` | `twins::the_sweeper_restores_a_file_or_a_twin_that_nobody_reads` |
| `twin_not_swept` | `twins::a_twin_that_is_restored_after_its_file_was_swept_is_swept_too` |
| `old_manifest_believed` | `histories::processes_that_start_on_an_old_manifest_stop_and_destroy_nothing` |
| `newest_copy_needs_list` | `histories::a_replica_that_starts_on_an_old_manifest_names_it_and_stops_without_a_listing` |
| `generation_marks_ignored` | `rollbacks::processes_that_start_on_an_old_manifest_and_an_old_pointer_begin_no_second_history` |
| `all_restore_together` | `twins::only_a_few_of_many_replicas_upload_a_file_that_all_find_lost` |
| `promised_by_two` | `quorum_takeovers::a_promise_on_stale_votes_finds_the_manifest_that_only_the_far_place_remembers` |
| `chosen_by_one` | quorum seed 1, Manifest |
| `no_promise` | `quorum::register::tests::a_swap_chooses_nothing_once_a_higher_ballot_is_promised` |
| `any_generation_follows` | `quorum::register::tests::a_swap_whose_condition_fails_publishes_what_a_dead_winner_has_chosen` |
| `snapshot_drops_terms` | quorum seed 0, Manifest |
| `dead_winner_blocks` | `quorum_takeovers::a_standby_whose_swap_fails_publishes_the_term_of_a_dead_winner` |
| `publish_backwards` | `quorum_takeovers::a_standby_that_was_paused_before_its_seal_begins_no_second_history` |
| `no_term_check` | `quorum::register::tests::only_the_first_takeover_ends_a_term` |
| `no_snapshot_check` | `quorum_takeovers::a_standby_that_was_paused_before_its_seal_begins_no_second_history` |
| `term_is_not_sealed` | quorum seed 3, Age |
| `no_adoption` | quorum seed 6, Tides |
| `swept_before_published` | `quorum_sweeping::snapshots_and_sweeps_go_on_with_any_place_down_and_that_place_is_healed_when_it_returns` |
| `seals_not_healed` | `quorum_sweeping::a_place_that_missed_a_seal_gets_it_and_a_paused_gatherer_stays_fenced_after_a_loss` |
| `files_not_healed` | `quorum_sweeping::a_place_that_was_emptied_is_filled_again_and_another_can_then_be_destroyed` |
| `old_epoch_misses_files` | `quorum_sweeping::a_compactor_that_was_replaced_long_ago_takes_no_swept_file_for_lost` |
| `quorum_seals_a_lost_tide` | `quorum_repairs::a_standby_does_not_seal_a_tide_that_every_place_has_lost` |
| `repair_reuses_an_epoch` | `quorum_repairs::repair_lets_a_quorum_go_on_that_has_lost_every_vote` |
| `old_votes_go_on` | `quorum::register::tests::the_old_votes_choose_nothing_after_a_move` |
| `move_not_announced` | `quorum::register::tests::the_old_places_publish_a_move_before_the_new_ones_choose_anything` |
| `old_votes_not_closed` | `quorum::register::tests::closed_votes_stop_a_stale_swap_although_the_place_that_left_has_forgotten` |
| `old_seals_not_copied` | `quorum_move_safety::a_move_copies_an_old_seal_to_the_place_that_stays_and_lacks_it` |
| `old_files_not_copied` | `quorum_move_safety::the_command_fills_the_new_place_although_the_compactor_copies_no_file` |
| `move_ends_before_logs` | `quorum_move_safety::a_move_waits_for_a_log_that_has_not_followed_and_leaves_every_file_in_every_place` |
| `old_term_sealed_in_new_places` | `quorum_move_safety::a_paused_gatherer_is_fenced_in_the_places_of_its_own_term` |
| `home_not_sealed` | `quorum_move_safety::a_standby_that_has_missed_the_move_to_a_quorum_begins_no_term_at_home` |
| `log_read_with_term` | `quorum_move_safety::what_only_a_leaving_place_has_is_kept_although_another_is_destroyed_during_the_move` |
| `log_moves_at_once` | `quorum_move_safety::the_segment_that_announces_a_logs_move_lies_in_the_old_places` |
| `reader_stays_in_old_places` | moves seed 3, Tides |
| `last_carrier_not_at_home` | `quorum_move_safety::the_first_segment_in_a_quorum_is_not_saved_until_the_home_has_it` |
| `home_swaps_quorum` | `quorum_move_safety::a_standby_that_has_missed_the_move_to_a_quorum_begins_no_term_at_home` |
| `rival_seals_show_loss` | `quorum_move_safety::the_seals_of_a_rival_that_has_left_the_home_first_raise_no_alarm` |
| `past_at_stamp` | keyed seed 3, Stamp |
| `past_is_one_tide` | keyed seed 6, Stamp |
| `past_without_token` | `pasts::a_write_that_a_delete_has_seen_only_through_its_token_is_not_counted_as_overruled` |
| `own_log_at_stamp` | `waiting_writes::a_write_that_waits_for_its_key_does_not_undo_later_writes` |
| `no_hold` | keyed seed 3, Tidemark |
| `one_floor` | `pasts::a_write_that_waits_holds_the_tidemark_back` |
| `guard_by_seen` | `pasts::a_proposal_that_arrived_before_a_takeover_counts_after_it` |
| `own_delete_not_needed` | keyed seed 6, Answer |
| `own_add_not_needed` | keyed seed 6, Answer |
| `ties_ignored` | `waiting_writes::a_write_that_waits_does_not_undo_later_writes_after_its_replicas_clock_has_gone_back` |
| `timestamp_at_stamp` | keyed seed 0, Order |
| `strong_sees_delete` | keyed seed 6, Stamp |
| `strong_forgets_delete` | `pasts::a_strong_write_finds_a_later_delete_whose_tide_has_left_the_memory` |
| `deletion_leaves_no_receipt` | keyed seed 0, Once |
| `mirror_404_is_final` | `mirrors::a_mirror_that_is_emptied_or_rolled_back_fails_no_read_and_is_filled_again` |
| `mirror_is_never_late` | `mirrors::a_mirror_that_hangs_fails_or_is_slow_is_left_out_until_it_recovers` |
| `mirror_is_never_silent` | `mirrors::a_mirror_that_hangs_fails_or_is_slow_is_left_out_until_it_recovers` |
| `large_read_is_late` | `mirrors::a_large_download_stays_with_its_mirror_only_while_its_bytes_flow` |
| `throttled_readers_all_move` | `mirrors::the_readers_of_a_throttled_mirror_move_only_their_share_to_the_home` |
| `snapshot_before_mirror` | `mirrors::cold_reads_stay_in_their_region_while_the_snapshot_changes` |
| `mirror_listed_once` | `mirrors::what_a_mirror_loses_or_damages_is_restored_although_nobody_reads_it` |
| `mirror_manifest_before_files` | `mirrors::a_mirror_that_falls_behind_keeps_a_whole_snapshot` |
| `mirror_snapshot_swept` | `mirrors::a_mirror_that_falls_behind_keeps_a_whole_snapshot` |
| `removed_mirror_is_claimed` | `changing_places::a_mirror_that_is_down_can_be_removed_and_a_paused_compactor_does_not_fill_it_again` |
| `mirror_keeps_lost_history` | `mirrors::the_mirrors_follow_a_home_that_is_restored_from_a_backup` |
| `mirror_keeps_later_epochs` | `mirrors::the_mirrors_follow_a_home_that_is_restored_from_a_backup` |
| `home_not_restored_from_mirror` | `mirrors::a_file_that_the_home_loses_with_its_twin_comes_back_from_a_mirror` |
| `one_bucket_twice` | `changing_places::a_bad_list_changes_nothing` |
| `ack_any_order` | `overlap::a_write_is_not_saved_unless_the_next_segment_is_stored` |
| `exists_is_saved` | faults seed 7, Saved |
| `seal_is_refused` | `paused_processes::a_false_seal_in_a_retired_log_refuses_no_write` |
| `restamp` | `paused_processes::a_write_that_is_unsent_when_its_log_ends_is_not_moved_to_the_next_log` |
| `early_release` | faults seed 1, Manifest |
| `join_once` | `paused_processes::a_joining_replica_that_is_paused_for_the_whole_life_of_its_log_asks_again` |
| `skip_gaps` | faults seed 1, NoCrash |
| `retire_unsealed` | faults seed 1, Saved |
| `new_log_no_floor` | faults seed 0, NoCrash |
| `no_takeover_check` | `paused_processes::a_standby_that_resumes_and_seals_a_swept_slot_does_not_gather` |
| `manifest_before_slot` | `lost_tides::a_standby_that_resumes_between_its_seals_two_puts_checks_the_manifest_after_the_slot` |
| `copy_decides` | `lost_tides::a_standby_that_wins_the_lost_copy_of_another_seal_begins_no_term` |
| `strong_no_drain` | `gathering::a_strong_read_waits_for_a_log_of_which_the_gatherer_has_only_stale_reads` |
| `starts_at_newest_tide` | `restarts::a_replica_that_is_admitted_before_the_gatherer_has_read_a_saved_write_waits_for_it` |
| `starts_when_admitted` | `restarts::a_replica_that_is_admitted_before_the_gatherer_has_read_a_saved_write_waits_for_it` |
| `drain_trusts_old_probe` | `gathering::a_strong_read_does_not_trust_a_stale_404_although_the_carrier_is_lost` |
| `reader_trusts_404` | `paused_replica::a_replica_paused_for_ten_minutes_loses_no_write_and_revives_no_row` |
| `adopt_any_manifest` | faults seed 7, Age |
| `no_cas` | faults seed 1, Manifest |
| `claim_by_compare` | `compactors::three_compactors_race` |
| `sweep_before_publish` | faults seed 0, Manifest |
| `sweep_seals` | `paused_processes::a_false_seal_in_a_retired_log_refuses_no_write` |
| `keep_first_seal` | `overlap::an_owner_that_resumes_saves_nothing_whichever_of_its_two_seals_is_lost` |
| `sweep_tide_seals` | faults seed 0, Manifest |
| `sweep_any_epoch` | `compactors::three_compactors_race` |
| `joins_never_swept` | faults seed 1, Bounded |
| `merge_snapshot` | `damage::a_damaged_tide_is_written_again_or_else_passed_by_way_of_the_snapshot` |
| `ignore_token` | faults seed 2, Stamp |
| `token_tide_only` | faults seed 2, Stamp |
| `miss_behind_seal` | `takeovers::a_replica_that_catches_up_across_several_terms_does_not_believe_that_it_is_current` |
| `saved_in_one_place` | quorum-takeovers seed 0, Saved |
| `two_answers_show_absence` | `quorum_losses::a_place_that_is_seen_to_be_old_ends_no_log_while_the_other_holder_is_down` |
| `silent_place_is_waited_for` | `quorum_takeovers::the_others_go_on_in_time_when_any_region_is_destroyed` |
| `two_seals_end_a_log` | `quorum_segments::a_paused_owner_saves_nothing_although_one_of_its_seals_is_lost` |
| `drain_asks_one_place` | `quorum_segments::a_drain_and_a_seal_wait_for_the_farthest_place_which_alone_has_a_saved_write` |
| `drain_trusts_next_slot` | `quorum_drains::two_free_slots_in_the_gatherers_place_do_not_end_a_drain` |
| `quorum_seals_a_hole` | `quorum_segments::a_segment_that_both_places_lose_raises_an_alarm_and_keeps_its_log_from_ending` |
| `log_is_not_followed` | `quorum_segments::sydney_joins_and_writes_on_without_its_link_to_us_east` |
| `joins_in_one_place` | `quorum_segments::sydney_joins_and_writes_on_without_its_link_to_us_east` |
| `file_in_one_place` | `quorum_segments::no_manifest_names_a_file_while_only_one_place_takes_files` |
| `clock_of_a_dead_place` | `quorum_segments::a_replica_whose_own_place_is_gone_reads_files_and_tells_the_time_by_another` |
| `third_only_read` | quorum-takeovers seed 7, Saved |
| `seals_outvote` | `quorum_seals::a_saved_write_in_one_place_outweighs_two_seals` |
| `damage_is_seal` | `quorum_segments::a_log_does_not_end_at_a_damaged_segment_while_its_other_place_is_silent` |
| `slow_download_is_silence` | `quorum_seals::two_seals_wait_for_the_slow_download_of_the_segment_that_the_third_has_met` |
| `old_silence_skips_seal` | `quorum::tests::a_seal_asks_a_place_that_was_silent_a_moment_ago` |
| `seal_is_evidence` | `quorum_seals::a_seal_behind_a_free_slot_shows_no_hole` |
| `silent_only_if_all_fail` | `quorum::tests::a_place_is_silent_for_one_kind_of_request_although_it_answers_others` |
| `drain_keeps_old_end` | `quorum_drains::the_absent_slot_that_one_drain_has_found_does_not_end_the_next` |
| `one_place_proves_tide` | `quorum_tides::a_tide_that_one_place_has_is_not_shown_and_is_discarded_after_a_takeover_without_it` |
| `seal_proves_tide` | `quorum_tides::a_tide_that_one_place_has_is_not_shown_and_is_discarded_after_a_takeover_without_it` |
| `damaged_seal_proves_tide` | `quorum_tides::a_damaged_seal_and_its_damaged_twin_do_not_prove_the_tide_that_one_place_has` |
| `any_later_tide_proves` | `quorum_tides::a_tide_that_one_place_has_is_not_shown_and_is_discarded_after_a_takeover_without_it` |
| `any_later_term_proves` | `quorum_tides::a_tide_that_one_place_has_is_not_shown_and_is_discarded_after_a_takeover_without_it` |
| `adopted_copy_not_read` | `quorum_tides::an_adopted_tide_is_read_from_its_copy_once_its_only_place_is_gone` |
| `own_manifest_verifies_404` | `quorum_tides::a_reader_whose_tides_were_swept_resyncs_although_its_own_place_has_an_old_manifest` |
| `two_404s_are_all` | `quorum_tides::a_reader_finds_tides_of_which_its_two_nearest_places_show_no_sign` |
| `tide_stored_in_one` | `quorum_tides::nothing_shows_while_only_the_home_stores_tides` |
| `seal_is_absence` | quorum-takeovers seed 17, Age |
| `one_404_is_absence` | `quorum_ages::no_age_is_too_low_if_only_the_far_place_keeps_tides_and_their_twins` |
| `two_404s_give_the_age` | `quorum_ages::no_age_is_too_low_if_only_the_far_place_keeps_tides_and_their_twins` |
| `slow_place_is_far` | `quorum_segments::a_replica_that_starts_beside_a_slow_place_does_not_take_it_for_a_far_one` |
| `adopt_over_seal` | `quorum_seals::a_standby_that_adopts_a_tide_too_late_leaves_the_seals_of_the_winner` |
| `newest_by_generation` | `quorum::register::tests::a_later_generation_that_was_never_chosen_does_not_undo_a_takeover` |
| `heal_any_seal` | `quorum_seals::the_sweeper_puts_no_seal_over_a_saved_write_that_has_no_twin` |
| `small_steps_are_followed` | `expiry::the_only_correct_clock_outlasts_its_log_while_all_others_step_ahead` |
| `stuck_reader_leaves_no_signal` | `rollbacks::all_of_a_large_fleet_stops_after_a_rollback_that_comes_as_soon_as_a_write_is_gathered` |
| `delete_without_intent` | `checked_deletes::of_a_checked_delete_and_an_update_of_its_row_exactly_one_is_saved` |
| `intent_awaits_no_floor` | `checked_deletes::of_a_checked_delete_and_an_update_of_its_row_exactly_one_is_saved` |
| `update_ignores_intents` | `checked_deletes::of_a_checked_delete_and_an_update_of_its_row_exactly_one_is_saved` |
| `intent_outlasts_a_change` | `checked_deletes::a_checked_delete_announces_itself_again_after_a_change_of_its_row` |
| `damage_is_empty_carrier` | `quorum_segments::nor_does_a_strong_read_pass_such_a_segment` |
| `delay_ignores_token` | `pasts::a_delayed_write_starts_a_new_row_if_the_delete_is_older_or_its_token_covers_it` |
| `manifest_lists_no_deletes` | `pasts::a_delayed_write_undoes_no_delete_that_its_replica_has_only_in_a_snapshot` |
| `resync_skips_deletes` | `pasts::a_delayed_write_undoes_no_delete_that_its_replica_has_only_in_a_snapshot` |
| `local_snapshot_lists_no_deletes` | `pasts::a_delayed_write_undoes_no_delete_that_its_replica_has_only_in_a_snapshot` |
| `forgotten_deletes_are_none` | `pasts::a_replica_that_has_missed_many_deletes_takes_a_delayed_write_only_if_its_rows_exist` |

The last twelve rows were added later, each tried on chosen scenarios only. Two of them needed a new scenario:

- **`damage_is_empty_carrier` escaped** the two scenarios that were meant for it, one of them in 24 seeds. Neither makes a strong read at such a log. The new one does, and fails in 6 of 6 seeds.
- **`intent_outlasts_a_change`** failed only a scenario of random races. The new one fails in 12 of 12 seeds.
