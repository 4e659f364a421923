# The bugs

Each file says how a bug showed, what caused it, how it was fixed, which test shows it, what the fix cost, and who found it. Most are named after the
script that first showed them on real processes. Such a script gives way to a regression test, or becomes one. The bugs that are still open are
[in the README](../../README.md#known-issues), and their scripts have their causes.

| Bug | What a user saw |
|---|---|
| [abandoned_takeover_doubles_the_wait](abandoned_takeover_doubles_the_wait.md) | An abandoned takeover made a quorum's replicas wait twice |
| [add_beside_a_running_load_counts_twice](add_beside_a_running_load_counts_twice.md) | `load --add` repeated the write of a running load, or of another token |
| [add_counts_twice_if_rows_come_in_another_order](add_counts_twice_if_rows_come_in_another_order.md) | `load --add` counted twice if the rows came in another order |
| [add_doubles_what_a_second_run_has_loaded](add_doubles_what_a_second_run_has_loaded.md) | `load --add` doubled what a second run had loaded |
| [age_is_wrong_after_last_tide_is_lost](age_is_wrong_after_last_tide_is_lost.md) | A replica called its answers fresh after a dead gatherer's last tide was lost |
| [age_is_wrong_after_lost_tide](age_is_wrong_after_lost_tide.md) | A replica that was stuck at a lost tide called its answers fresh |
| [age_is_wrong_after_swept_copy](age_is_wrong_after_swept_copy.md) | A replica called old answers fresh at a lost tide whose copy was swept |
| [age_too_low_after_manifest_repair](age_too_low_after_manifest_repair.md) | A replica that started during the repair of an old manifest understated its age |
| [announced_step_is_withdrawn](announced_step_is_withdrawn.md) | The gatherer withdrew an announced step, and a slow replica stamped writes 12 s early |
| [announced_step_overshoots](announced_step_overshoots.md) | While the store's clock was ahead, a write was stamped over a second ahead |
| [async_calls_outlive_retry_for](async_calls_outlive_retry_for.md) | Calls of Python's `AsyncClient` outlived `retry_for` |
| [async_client_in_threads_raises](async_client_in_threads_raises.md) | An `AsyncClient` that the event loops of several threads shared raised `RuntimeError` |
| [asynchronous_watch_fails_in_a_child](asynchronous_watch_fails_in_a_child.md) | An asynchronous watch failed in a forked child |
| [audit_log_omits_denied_writes](audit_log_omits_denied_writes.md) | The audit log left out probes |
| [azures_lasting_409s_are_called_a_race](azures_lasting_409s_are_called_a_race.md) | Every 409 was called a race |
| [backlog_is_gathered_too_slowly](backlog_is_gathered_too_slowly.md) | A minute of segments took 15 s to gather |
| [backup_of_one_table_drops_replayed_writes](backup_of_one_table_drops_replayed_writes.md) | A backup of one table confirmed replayed writes to the others |
| [bad_token_file_removes_a_tokens_limits](bad_token_file_removes_a_tokens_limits.md) | A mistake in the token file removed a token's limits |
| [balancer_hides_a_disconnection](balancer_hides_a_disconnection.md) | The balancer hid that a client had left |
| [balancer_misses_a_replica_in_an_outage](balancer_misses_a_replica_in_an_outage.md) | In an outage, the balancer missed the replica that could answer |
| [balancer_picks_the_wrong_replica](balancer_picks_the_wrong_replica.md) | The balancer missed the index, and kept readers at a replica that was cut off |
| [balancer_resends_write](balancer_resends_write.md) | Behind a proxy that repeats a request, a write counted twice, and a refused one appeared |
| [balancer_waits_for_a_paused_replica](balancer_waits_for_a_paused_replica.md) | Behind HAProxy, reads and queries hung at a paused replica |
| [bare_parameter_is_ignored](bare_parameter_is_ignored.md) | `?strong` gave an ordinary read |
| [batch_far_below_the_limit_is_too_large](batch_far_below_the_limit_is_too_large.md) | A batch of 33 MiB was too large |
| [batched_get_outlasts_retry_for](batched_get_outlasts_retry_for.md) | A `get` that left its batch got `retry_for` a second time |
| [benchmark_checker_blames_waiting_write](benchmark_checker_blames_waiting_write.md) | The benchmark's checker called right answers wrong |
| [board_shows_another_depot_or_driver](board_shows_another_depot_or_driver.md) | The board showed another depot's loads, and another driver |
| [bound_on_a_large_row_misses_its_delete](bound_on_a_large_row_misses_its_delete.md) | A bound on an absent counter of a large row could miss the row's delete |
| [bound_on_a_register_always_passes](bound_on_a_register_always_passes.md) | `at_most` on a counter passed beside a register of that name, whatever its value |
| [cancelled_http2_writes_are_stamped](cancelled_http2_writes_are_stamped.md) | Writes that an HTTP/2 client had cancelled overwrote newer values |
| [changelog_lacks_changes_of_values](changelog_lacks_changes_of_values.md) | The changelog lacked three changes to the libraries' values |
| [changes_leaves_out_an_import](changes_leaves_out_an_import.md) | `changes` left out an import |
| [changes_misses_a_write_beside_a_snapshots_own](changes_misses_a_write_beside_a_snapshots_own.md) | The lines of `changes --from NAME` lost a counter, or a remove |
| [changes_omits_ranked_writes_that_lost_within_a_tide](changes_omits_ranked_writes_that_lost_within_a_tide.md) | `changes --lost` showed 2 of 12 writes that had lost to a rank |
| [changes_refuses_a_snapshot_among_replaced_tides](changes_refuses_a_snapshot_among_replaced_tides.md) | `changes --from` refuses a snapshot whose tides `repair` has replaced |
| [changes_refuses_a_snapshot_of_a_stopped_database](changes_refuses_a_snapshot_of_a_stopped_database.md) | `changes` refused a snapshot that was made while nobody gathered |
| [changes_skips_writes_around_a_takeover](changes_skips_writes_around_a_takeover.md) | `changes` skipped writes around a takeover |
| [checked_delete_erases_a_waiting_conditional_write](checked_delete_erases_a_waiting_conditional_write.md) | A checked delete erased a conditional write that was waiting |
| [checked_delete_erases_a_write_that_began_too_early](checked_delete_erases_a_write_that_began_too_early.md) | A checked delete erased a saved write whose body came late |
| [checked_delete_overrules_a_write_with_if_exists](checked_delete_overrules_a_write_with_if_exists.md) | A delete with `unchanged_since` erased a saved write with `if_exists` |
| [claims_collide_for_ever](claims_collide_for_ever.md) | Two healthy compactors claimed for ever, and nothing was compacted |
| [client_redates_a_refused_write](client_redates_a_refused_write.md) | A library's retry brought a deleted row back |
| [client_skips_a_replica_that_has_just_recovered](client_skips_a_replica_that_has_just_recovered.md) | A client skipped a replica that had just recovered |
| [clock_behind_at_the_start_delays_expiry](clock_behind_at_the_start_delays_expiry.md) | A store's clock that is behind as a gatherer starts can delay expiry for a day (open) |
| [clock_step_refuses_writes](clock_step_refuses_writes.md) | A replica refused writes for seconds after its wall clock was set forward |
| [closed_connections_starve_the_gatherer](closed_connections_starve_the_gatherer.md) | Writes took 20 s to show if each 503 closed its connection |
| [cold_reads_are_refused_late](cold_reads_are_refused_late.md) | On a throttling store, some cold reads waited half a second to be refused |
| [cold_reads_use_up_descriptors](cold_reads_use_up_descriptors.md) | Cold reads used up the file descriptors, and the replica aborted |
| [comma_in_a_token_file_removes_limits](comma_in_a_token_file_removes_limits.md) | A comma after a token's name removed its limits |
| [commands_abort_on_closed_output](commands_abort_on_closed_output.md) | Commands aborted if their output was closed |
| [commands_fail_when_a_move_begins](commands_fail_when_a_move_begins.md) | `export` and `verify` failed when a compactor began to replace an emptied bucket |
| [commands_never_end_beside_a_slightly_slow_bucket](commands_never_end_beside_a_slightly_slow_bucket.md) | `export` and `verify` never ended beside a bucket that was half a second late |
| [commands_time_out_in_their_own_queue](commands_time_out_in_their_own_queue.md) | `verify` said that no bucket answered, on a busy machine |
| [compact_is_forgotten_during_a_merge](compact_is_forgotten_during_a_merge.md) | `configure --compact` was forgotten during a merge |
| [compactor_that_cannot_merge_stays](compactor_that_cannot_merge_stays.md) | A compactor whose merges all failed kept its job, and the snapshot grew without bound |
| [compactor_that_cannot_put_stops_replica](compactor_that_cannot_put_stops_replica.md) | A compactor that could not store tides kept asking a healthy replica to stop |
| [compactor_with_late_snapshot_puts_stays](compactor_with_late_snapshot_puts_stays.md) | A compactor whose files were stored late kept its epoch |
| [compactor_without_manifest_displaces_gatherer](compactor_without_manifest_displaces_gatherer.md) | A compactor that could not store the manifest kept others from gathering |
| [conditional_write_is_falsely_reported_overruled](conditional_write_is_falsely_reported_overruled.md) | Conditional writes that raced a delete were reported as overruled |
| [conditions_on_large_values_stall_replica](conditions_on_large_values_stall_replica.md) | Conditions on large values stalled a replica |
| [configure_back_returns_early](configure_back_returns_early.md) | `configure` could return before the gatherer had settled on the value |
| [configure_back_trusts_a_timer](configure_back_trusts_a_timer.md) | `configure --remember` took 8 s for proof that the gatherer had read the manifest |
| [configure_fails_an_import](configure_fails_an_import.md) | `configure` failed a running import |
| [console_cuts_rows_without_a_mark](console_cuts_rows_without_a_mark.md) | The console cut rows without a mark |
| [console_hides_large_row](console_hides_large_row.md) | The console left out a row of more than 64 MiB |
| [console_shows_unknown_as_healthy](console_shows_unknown_as_healthy.md) | The console showed what it did not know as healthy |
| [console_stops_following_rows](console_stops_following_rows.md) | The console showed old rows for ever, and said that it was live |
| [consumer_rejects_every_message_after_a_restore](consumer_rejects_every_message_after_a_restore.md) | The example consumer rejected every message after a restore |
| [continued_clock_runs_too_fast](continued_clock_runs_too_fast.md) | A continued clock could run at twice the speed |
| [copied_client_drops_saved_writes](copied_client_drops_saved_writes.md) | Copies of a Python client made the same keys |
| [copy_is_told_to_delete_the_originals_mirrors](copy_is_told_to_delete_the_originals_mirrors.md) | `places set` on a copy offered the original's mirrors for deletion |
| [copy_of_a_quorum_opens_the_original](copy_of_a_quorum_opens_the_original.md) | A quorum's copy opened the original |
| [copy_of_format_4_with_mirrors_cannot_be_opened](copy_of_format_4_with_mirrors_cannot_be_opened.md) | A copy of a database of format 4 with mirrors could not be opened |
| [correct_replica_counts_itself_behind](correct_replica_counts_itself_behind.md) | The only correct replica took itself for behind, and rows were deleted early |
| [correct_replica_loses_its_say](correct_replica_loses_its_say.md) | The one correct replica lost its say in a restart or a takeover |
| [corrected_clock_gets_expire_refused](corrected_clock_gets_expire_refused.md) | `expire` was refused after a clock had been corrected |
| [corrected_wall_clock_stamps_early](corrected_wall_clock_stamps_early.md) | A replica whose clock had just been corrected stamped a write 4 s early |
| [crash_loop_delays_a_takeover](crash_loop_delays_a_takeover.md) | The logs of a crash loop delayed a takeover |
| [csv_first_row_is_taken_for_a_header](csv_first_row_is_taken_for_a_header.md) | A CSV file's first row was taken for a header |
| [csv_plain_numbers_become_text](csv_plain_numbers_become_text.md) | Plain numbers in a CSV file became text |
| [csv_title_with_two_cells_is_the_header](csv_title_with_two_cells_is_the_header.md) | A CSV title was taken for the header, and stray quotes joined rows |
| [csv_values_of_several_lines_are_refused](csv_values_of_several_lines_are_refused.md) | Valid CSV values of several lines were refused |
| [cut_emoji_spoils_a_parquet_column](cut_emoji_spoils_a_parquet_column.md) | One text with half an emoji made a Parquet export unreadable |
| [cut_link_leaves_a_place_unswept](cut_link_leaves_a_place_unswept.md) | A cut link left a quorum's place unswept |
| [cut_off_replica_floods_store](cut_off_replica_floods_store.md) | A cut-off replica flooded the store with connections |
| [damaged_carrier_stops_a_quorum_without_one_place](damaged_carrier_stops_a_quorum_without_one_place.md) | A damaged carrier stopped a quorum while one place was down |
| [damaged_copy_replaces_a_seal](damaged_copy_replaces_a_seal.md) | An old copy of a tide was put over the seal that had won its slot |
| [damaged_local_disk_raises_bucket_alarm](damaged_local_disk_raises_bucket_alarm.md) | Damage to a replica's own disk raised the alarm for a corrupt bucket |
| [damaged_local_snapshot_fails_reads](damaged_local_snapshot_fails_reads.md) | A quorum's replica went on reading a local snapshot that it had given up |
| [damaged_read_is_taken_for_a_lost_tide](damaged_read_is_taken_for_a_lost_tide.md) | A replica took a garbled read for a lost tide, and exited |
| [damaged_seal_proves_a_tide](damaged_seal_proves_a_tide.md) | A damaged seal passed for the second copy of a tide |
| [damaged_segment_is_skipped](damaged_segment_is_skipped.md) | A strong read skipped a damaged segment that held a saved write |
| [damaged_tide_makes_far_replica_refuse_writes](damaged_tide_makes_far_replica_refuse_writes.md) | A damaged tide or seal made far replicas refuse writes |
| [damaged_twin_is_found_only_by_verify](damaged_twin_is_found_only_by_verify.md) | Damage to a twin that kept its size was found only by `verify` |
| [database_clock_misleads](database_clock_misleads.md) | With wrong clocks, later writes lost after an outage, and rows and keys expired early |
| [deaf_standby_locks_out_compactor](deaf_standby_locks_out_compactor.md) | A standby whose writes landed unanswered kept the healthy compactor out |
| [death_after_cpu_stalls_stalls_fleet](death_after_cpu_stalls_stalls_fleet.md) | A gatherer that died after others had stalled in their computation was replaced late |
| [delayed_load_refills_counters_at_zero](delayed_load_refills_counters_at_zero.md) | A delayed write of `load` refilled counters that were back at zero |
| [delayed_promotion_stops_the_home_after_its_undo](delayed_promotion_stops_the_home_after_its_undo.md) | A delayed promotion stopped the database after its undo |
| [delayed_seal_drops_later_writes](delayed_seal_drops_later_writes.md) | A seal that landed in a hole dropped every later write |
| [delayed_strong_write_revives_row](delayed_strong_write_revives_row.md) | A late strong write brought a deleted row back |
| [delayed_write_changes_or_erases_a_new_row](delayed_write_changes_or_erases_a_new_row.md) | A late write changed or erased a row that was made anew |
| [delayed_write_revives_a_row](delayed_write_revives_a_row.md) | A write that the network delayed brought back a deleted row |
| [delayed_write_undoes_an_expiry_or_a_checked_delete](delayed_write_undoes_an_expiry_or_a_checked_delete.md) | A late write brought a row back after an expiry or `delete --prefix` |
| [delete_prefix_deletes_newer_rows](delete_prefix_deletes_newer_rows.md) | `delete --prefix` deleted rows that were saved after it began |
| [delete_prefix_erases_a_write_at_its_own_replica](delete_prefix_erases_a_write_at_its_own_replica.md) | `delete --prefix` erased a write at its own replica |
| [delete_prefix_fails_beside_writes](delete_prefix_fails_beside_writes.md) | `delete --prefix` stopped beside other writes |
| [delete_with_not_deleted_since_erases_the_next_row](delete_with_not_deleted_since_erases_the_next_row.md) | A delete with `not_deleted_since` erased the next row |
| [digest_repeats_failed_gets_at_once](digest_repeats_failed_gets_at_once.md) | A digest repeated failed GETs without a pause |
| [drains_probe_the_next_slot_twice](drains_probe_the_next_slot_twice.md) | Drains probed the next slot twice |
| [earlier_client_revives_deleted_row](earlier_client_revives_deleted_row.md) | An earlier client brought back a row that was deleted during its strong write |
| [early_sighup_kills_a_server](early_sighup_kills_a_server.md) | A SIGHUP just after the start killed a server |
| [embedded_call_stops_cold_reads](embedded_call_stops_cold_reads.md) | One call from a short-lived runtime stopped an embedded replica's cold reads |
| [emptied_large_row_keeps_its_table_listed](emptied_large_row_keeps_its_table_listed.md) | A table was listed although its only row was gone |
| [emptied_place_counts_before_any_compactor_ran](emptied_place_counts_before_any_compactor_ran.md) | An emptied place counted until a compactor had run |
| [emptied_place_counts_before_it_has_marks](emptied_place_counts_before_it_has_marks.md) | An emptied place counted after an upgrade or a move, until a compactor had run |
| [emptied_place_is_spare_before_it_has_files](emptied_place_is_spare_before_it_has_files.md) | An emptied place is spare before it has its files |
| [empty_segment_lifts_the_tidemark](empty_segment_lifts_the_tidemark.md) | An empty segment of `repair` lifted the tidemark past a later write |
| [empty_session_breaks_watch](empty_session_breaks_watch.md) | With an empty session token, a watch died at its first failover |
| [empty_session_token_is_sent](empty_session_token_is_sent.md) | An empty session token was sent |
| [endpoint_with_a_last_slash_loses_writes_from_backups](endpoint_with_a_last_slash_loses_writes_from_backups.md) | With an endpoint that ended in a slash, backups lacked saved writes |
| [escaped_members_pass_the_limits_of_answers](escaped_members_pass_the_limits_of_answers.md) | Escaped members took answers past their limit |
| [every_read_of_an_outage_visits_every_region](every_read_of_an_outage_visits_every_region.md) | While the bucket was down, every read waited for each of a client's replicas |
| [exact_number_breaks_statistics](exact_number_breaks_statistics.md) | An `ExactNumber` did not work wherever a float did |
| [expire_sets_early_deadline](expire_sets_early_deadline.md) | `expire` set an early deadline although one clock was right |
| [expiry_stops_while_delete_fails](expiry_stops_while_delete_fails.md) | No row expired while the store refused DELETE |
| [export_begun_during_a_move_never_ends](export_begun_during_a_move_never_ends.md) | An export that began during a move never ends beside a slow bucket |
| [export_fails_at_a_damaged_tide_with_a_copy](export_fails_at_a_damaged_tide_with_a_copy.md) | `export` failed at a damaged tide whose copy was intact |
| [export_gives_up_on_one_request_timeout](export_gives_up_on_one_request_timeout.md) | One `RequestTimeout` ended an export to a bucket |
| [export_guesses_at_an_undecided_end](export_guesses_at_an_undecided_end.md) | An export or a snapshot had writes that never counted |
| [export_ignores_later_tides](export_ignores_later_tides.md) | An export succeeded without saved writes, although the bucket showed the gap |
| [export_leaves_out_a_slow_bucket](export_leaves_out_a_slow_bucket.md) | `export` and `snapshot create` succeeded without writes that only a slow bucket had |
| [export_misses_a_twin](export_misses_a_twin.md) | An export lacked a segment that only a twin had |
| [export_misses_lost_last_tide](export_misses_lost_last_tide.md) | An export lacked a saved write if the newest tide was lost |
| [export_of_a_version_ends_at_one_timeout](export_of_a_version_ends_at_one_timeout.md) | `export --at` ended at the first read that timed out |
| [export_refuses_during_an_interrupted_move](export_refuses_during_an_interrupted_move.md) | No backup could be made during an interrupted move |
| [export_says_a_stored_backup_is_not_found](export_says_a_stored_backup_is_not_found.md) | An export said that a stored backup was not found |
| [export_trusts_error_as_listing](export_trusts_error_as_listing.md) | An export succeeded with half of the rows |
| [failed_export_replaces_good_backup](failed_export_replaces_good_backup.md) | A failed export replaced the last good backup |
| [failed_imports_block_the_database](failed_imports_block_the_database.md) | After eight failed imports, no import and no process could start |
| [failed_reads_slow_writes](failed_reads_slow_writes.md) | A read token slowed writes to seconds, with requests that failed |
| [failing_mirror_delays_writes](failing_mirror_delays_writes.md) | A write took over a second to show while a mirror failed |
| [failover_waits_with_the_tides_stopped](failover_waits_with_the_tides_stopped.md) | A quorum's failover waited for a dead place after the tides had stopped |
| [far_drain_probes_in_two_rounds](far_drain_probes_in_two_rounds.md) | With a far gatherer and no LIST, strong reads timed out |
| [far_gatherer_keeps_the_work](far_gatherer_keeps_the_work.md) | With one home, a far process won the gathering and kept it |
| [far_gatherer_makes_healthy_answers_stale](far_gatherer_makes_healthy_answers_stale.md) | With a far gatherer, a healthy replica marked a fifth of its answers `stale` |
| [far_mirror_is_taken_for_silent](far_mirror_is_taken_for_silent.md) | `export` called a far mirror silent, and missed a rollback |
| [far_reader_waits_for_its_own_manifest](far_reader_waits_for_its_own_manifest.md) | A far reader waited for its own place to get a new term |
| [far_replica_checks_its_disk_too_slowly](far_replica_checks_its_disk_too_slowly.md) | While LIST failed, a far replica spent 6 s checking its disk |
| [far_replica_follows_a_takeover_late](far_replica_follows_a_takeover_late.md) | A far replica followed a takeover later than it had to |
| [far_replica_is_not_ready_after_a_takeover](far_replica_is_not_ready_after_a_takeover.md) | A far replica refused writes for a moment after a takeover |
| [far_replica_never_looks_ahead](far_replica_never_looks_ahead.md) | A far replica whose GETs all hit refused writes for seconds |
| [far_replica_replays_too_long](far_replica_replays_too_long.md) | A far replica needed 16 s to read a minute of tides |
| [far_replica_restores_a_tide_too_slowly](far_replica_restores_a_tide_too_slowly.md) | A far replica refused writes while it restored a damaged tide |
| [far_replica_stops_late_after_a_rollback](far_replica_stops_late_after_a_rollback.md) | A far replica of a small fleet ran on for over 10 s after a rollback |
| [far_replica_succeeds_the_last_compactor](far_replica_succeeds_the_last_compactor.md) | A far replica took over in a quorum although near ones were healthy |
| [far_standby_misses_each_offer](far_standby_misses_each_offer.md) | A far standby missed one offer after another |
| [far_standby_never_swaps_the_manifest](far_standby_never_swaps_the_manifest.md) | A far replica could not take over while a compactor was publishing |
| [fast_clients_clock_lets_a_retry_revive_a_row](fast_clients_clock_lets_a_retry_revive_a_row.md) | A client's fast clock let its retry bring a deleted row back |
| [fast_clock_counts_twice_after_restore](fast_clock_counts_twice_after_restore.md) | A write whose key was dated ahead counted twice after a restore |
| [fast_joiner_makes_correct_replicas_refuse](fast_joiner_makes_correct_replicas_refuse.md) | Correct replicas refuse writes while another joins a gatherer that is ahead with the store |
| [fast_timer_counts_plain_key_twice](fast_timer_counts_plain_key_twice.md) | One machine's timer ran fast, and a write with a plain key counted twice |
| [files_are_misread_silently](files_are_misread_silently.md) | CSV and JSON files were misread without a word |
| [first_write_after_sleep_is_key_expired](first_write_after_sleep_is_key_expired.md) | The first write after a long sleep failed with `KeyExpired` |
| [first_write_waits_twice_for_silent_replicas](first_write_waits_twice_for_silent_replicas.md) | A first write waited twice for each silent replica |
| [flowing_download_leaves_mirror](flowing_download_leaves_mirror.md) | A large download left its mirror although its bytes flowed |
| [forced_promotion_drops_the_imported_rows](forced_promotion_drops_the_imported_rows.md) | A forced promotion dropped the imported rows |
| [forced_promotion_follows_tides_that_repair_gave_up](forced_promotion_follows_tides_that_repair_gave_up.md) | A forced promotion went on from tides that `repair` had given up |
| [forced_promotion_lacks_far_more_than_a_second](forced_promotion_lacks_far_more_than_a_second.md) | A forced promotion lacked all writes since the compactor had died |
| [foreign_segment_is_accepted_after_16_terms](foreign_segment_is_accepted_after_16_terms.md) | A segment of another history was accepted after 16 takeovers |
| [forked_client_hangs_for_ever](forked_client_hangs_for_ever.md) | The Python client hung for ever in a forked child |
| [forked_rust_clients_make_the_same_keys](forked_rust_clients_make_the_same_keys.md) | Forked copies of a Rust client made the same keys |
| [free_slot_beyond_seal_lowers_age](free_slot_beyond_seal_lowers_age.md) | A replica that caught up across a takeover called old answers fresh |
| [fresh_answer_is_seconds_old](fresh_answer_is_seconds_old.md) | An answer said `stale: false`, and lacked a tide that was nearly 2 s old |
| [fresh_answer_lacks_old_write](fresh_answer_lacks_old_write.md) | An answer was fresh although nobody had gathered for seconds |
| [frozen_socket_revives_rows](frozen_socket_revives_rows.md) | Writes that waited in a paused replica's sockets brought deleted rows back |
| [full_audit_disk_drops_the_lines_of_saved_writes](full_audit_disk_drops_the_lines_of_saved_writes.md) | A full disk dropped the audit lines of saved writes |
| [gap_grows_unannounced_after_an_offer](gap_grows_unannounced_after_an_offer.md) | A gatherer was replaced because its gap grew during an offer |
| [garbled_downloads_raise_an_alarm](garbled_downloads_raise_an_alarm.md) | Two garbled downloads in a row had an intact object reported as damaged |
| [garbled_read_rolls_a_place_back](garbled_read_rolls_a_place_back.md) | Two garbled downloads made a process put an older manifest over a newer one |
| [gateway_404_fools_strong_read](gateway_404_fools_strong_read.md) | A strong read missed a saved write while a gateway answered 404 |
| [gateway_404_stops_processes](gateway_404_stops_processes.md) | Processes exited while one gateway answered 404 |
| [gateway_page_passes_for_a_users_file](gateway_page_passes_for_a_users_file.md) | A gateway's page passed for a file in a bucket |
| [gatherer_stops_before_it_can_go_home](gatherer_stops_before_it_can_go_home.md) | A gatherer that changed its home stopped before it had its promise |
| [gatherer_stops_without_its_signal](gatherer_stops_without_its_signal.md) | After a very short rollback, one replica of a large fleet went on |
| [gatherer_with_most_reads_denied_offers_late](gatherer_with_most_reads_denied_offers_late.md) | A gatherer with a few lucky reads made offers too rarely for a far standby |
| [gatherer_with_throttled_reads_stays](gatherer_with_throttled_reads_stays.md) | A gatherer whose reads alone get 503s keeps its role (open) |
| [gatherers_on_slow_links_replace_each_other](gatherers_on_slow_links_replace_each_other.md) | On slow links, gatherers replaced each other for minutes |
| [google_keeps_old_generation](google_keeps_old_generation.md) | On Google's store, a process could become unable to swap the manifest |
| [half_a_seal_costs_two_timeouts](half_a_seal_costs_two_timeouts.md) | Half a seal costs a far replica two timeouts |
| [half_blind_gatherer_stays](half_blind_gatherer_stays.md) | A gatherer that could not read the logs stayed in office, and no write spread |
| [half_hung_mirror_stalls_cold_reads](half_hung_mirror_stalls_cold_reads.md) | Cold reads took seconds beside a mirror that answered half of them |
| [half_surrogate_hashes_like_its_text](half_surrogate_hashes_like_its_text.md) | Two different keyed writes could pass for one |
| [half_working_bucket_is_never_down](half_working_bucket_is_never_down.md) | Takeovers and commands crawl beside a bucket that fails most requests |
| [handover_waits_out_long_gaps](handover_waits_out_long_gaps.md) | A handover just after throttling stopped the tides for 1.5 s |
| [hangup_kills_replica](hangup_kills_replica.md) | SIGHUP killed a server |
| [healed_copy_replaces_a_seal](healed_copy_replaces_a_seal.md) | A damaged copy became readable again before the winner of its slot had replaced it |
| [heartbeat_of_the_dead_looks_newer](heartbeat_of_the_dead_looks_newer.md) | A dead gatherer's last heartbeat looked newer than it was |
| [held_copy_fails_when_cut_off](held_copy_fails_when_cut_off.md) | A replica that held every row left some in the bucket after a burst |
| [hole_search_floods_throttled_store](hole_search_floods_throttled_store.md) | The search for holes flooded a throttled store |
| [http2_answers_have_no_date](http2_answers_have_no_date.md) | Answers over HTTP/2 had no date |
| [http2_never_sends_100_continue](http2_never_sends_100_continue.md) | A client that waited for 100 Continue over HTTP/2 timed out |
| [httpx_loses_answer_at_shutdown](httpx_loses_answer_at_shutdown.md) | `httpx` over HTTP/2 lost an answer at a graceful shutdown |
| [huge_backlog_is_gathered_too_slowly](huge_backlog_is_gathered_too_slowly.md) | Minutes of small segments took over 10 s to gather |
| [hung_audit_log](hung_audit_log.md) | An audit log that hung stopped revocations, and raised no alert |
| [hung_disk_stops_reads](hung_disk_stops_reads.md) | A disk that hung stopped every cold read |
| [hung_large_puts_delay_replicas](hung_large_puts_delay_replicas.md) | Two compactors whose large PUTs hung kept the healthy replicas out for more than 10 s |
| [hung_mirror_holds_up_an_import](hung_mirror_holds_up_an_import.md) | A hung mirror held up an import, and hid that it was complete |
| [idle_gatherer_dies_between_two_puts](idle_gatherer_dies_between_two_puts.md) | An idle gatherer that died between a tide's two PUTs was replaced late |
| [idle_quorum_is_stale](idle_quorum_is_stale.md) | An idle quorum marked healthy answers as stale |
| [idle_tides_late_with_fixed_gap](idle_tides_late_with_fixed_gap.md) | With a fixed `tide-gap`, an idle database's uptime ran slow |
| [import_accepts_blank_input](import_accepts_blank_input.md) | `import` accepted input that had only blank lines |
| [import_cannot_read_googles_gzip_encoding](import_cannot_read_googles_gzip_encoding.md) | `import` could not read Google's gzip encoding |
| [import_collides_with_itself](import_collides_with_itself.md) | `import` always failed on a store with quick rejections |
| [import_drops_data_silently](import_drops_data_silently.md) | `import` dropped rows and values without a word |
| [imported_counter_wraps](imported_counter_wraps.md) | An imported counter could wrap |
| [init_hides_database_without_manifest](init_hides_database_without_manifest.md) | `init` put an empty database over one that had lost its manifest |
| [init_misreads_conflict](init_misreads_conflict.md) | `init` called a sound store unsafe after one 409 |
| [interrupted_configure_overrules_a_later_one](interrupted_configure_overrules_a_later_one.md) | An interrupted command overruled a later one |
| [interrupted_export_leaves_a_hidden_copy](interrupted_export_leaves_a_hidden_copy.md) | An interrupted export left a hidden copy of the rows |
| [interrupted_import_has_imported](interrupted_import_has_imported.md) | An interrupted import had imported its rows, and denied it |
| [interrupted_promotion_keeps_erased_rows_in_the_mirror](interrupted_promotion_keeps_erased_rows_in_the_mirror.md) | An interrupted promotion kept erased rows in the mirror |
| [interrupted_repair_leaves_one_seal](interrupted_repair_leaves_one_seal.md) | A `repair` that ended between its two seals lost later saved writes |
| [interrupted_repair_shows_refused_write](interrupted_repair_shows_refused_write.md) | A refused write appeared when `repair` was interrupted and run again |
| [interrupted_watch_drops_events](interrupted_watch_drops_events.md) | An exception from a signal's handler made a Python watch skip events |
| [key_counts_twice_after_limits_change](key_counts_twice_after_limits_change.md) | A keyed write counted twice if its token's limits changed between two attempts |
| [keyed_strong_write_revives_row](keyed_strong_write_revives_row.md) | A strong write undoes what was written just after it arrived |
| [kill_spoils_the_next_audit_line](kill_spoils_the_next_audit_line.md) | A kill spoiled the next line of the audit log |
| [kms_policy_does_not_cover_directory_buckets](kms_policy_does_not_cover_directory_buckets.md) | The policy for a KMS key allowed nothing for a directory bucket |
| [large_answer_takes_twice_its_size](large_answer_takes_twice_its_size.md) | A large page was held in memory twice |
| [large_own_writes_stop_queries](large_own_writes_stop_queries.md) | Queries failed after a write that changed much of an index |
| [large_values_converge_late](large_values_converge_late.md) | Ten seconds of large values took over 10 s to show |
| [last_replicas_share_a_mailbox](last_replicas_share_a_mailbox.md) | While LIST failed, the last few replicas overwrote each other's mailbox |
| [last_segment_is_lost_with_its_carrier](last_segment_is_lost_with_its_carrier.md) | Open: a log's last segment is lost together with its carrier |
| [late_answer_dates_a_key_early](late_answer_dates_a_key_early.md) | A late answer made a library date its next key early |
| [late_answers_at_the_compactor_fill_the_bucket](late_answers_at_the_compactor_fill_the_bucket.md) | The bucket grew while some of the compactors' reads were late |
| [late_claim_releases_the_winners_load](late_claim_releases_the_winners_load.md) | A late Claim on the board cancelled the winner's claim |
| [late_pushes_double_the_puts](late_pushes_double_the_puts.md) | A fleet that was short of CPU sent twice the segments |
| [late_second_load_doubles_counters](late_second_load_doubles_counters.md) | A late second `load` doubled counters |
| [late_tide_sets_slow_replica_back](late_tide_sets_slow_replica_back.md) | After an outage, a late tide set a slow replica's timestamps back |
| [late_tides_make_readers_ask_more](late_tides_make_readers_ask_more.md) | Late tides tripled the reads of a quorum |
| [late_write_is_refused_after_a_restart](late_write_is_refused_after_a_restart.md) | A late write that creates a row was refused by every replica |
| [late_write_revives_a_row_after_a_checked_delete](late_write_revives_a_row_after_a_checked_delete.md) | A late write brought a row back after a checked delete |
| [latecomer_waits_twice_for_a_dead_standby](latecomer_waits_twice_for_a_dead_standby.md) | A replica that came late to an abandoned takeover waited twice |
| [limited_key_causes_takeovers](limited_key_causes_takeovers.md) | A store that limits the writes to a key caused needless takeovers |
| [limited_token_finds_anothers_keys](limited_token_finds_anothers_keys.md) | A limited token could tell which keys another had used, and block its writes |
| [live_query_behind_haproxy_never_finds_its_index](live_query_behind_haproxy_never_finds_its_index.md) | Behind HAProxy, a live query never found its index |
| [live_query_changes_with_the_callers_list](live_query_changes_with_the_callers_list.md) | A live query took on another filter at a failover |
| [live_query_is_wrong_after_its_token_changes](live_query_is_wrong_after_its_token_changes.md) | A live query kept rows that its token had lost |
| [live_query_keeps_old_rows_after_its_index_changes](live_query_keeps_old_rows_after_its_index_changes.md) | A live query kept the rows of an index that had changed |
| [load_after_a_delete_writes_nothing](load_after_a_delete_writes_nothing.md) | `load` said "Loaded" and wrote nothing |
| [load_refuses_rows_that_import_takes](load_refuses_rows_that_import_takes.md) | `load` refuses rows that `import` takes |
| [load_that_spans_the_upgrade_adds_twice](load_that_spans_the_upgrade_adds_twice.md) | A `load --add` that an upgrade had interrupted added its file twice |
| [load_trusts_its_keys](load_trusts_its_keys.md) | `load` dropped increments, doubled them, or undid later writes |
| [load_writes_part_of_a_refused_file](load_writes_part_of_a_refused_file.md) | `load` wrote part of a file that it then refused |
| [lone_fast_timer_stamps_ahead](lone_fast_timer_stamps_ahead.md) | A replica whose wall clock stood still stamped over a second ahead |
| [long_cut_without_compactor_converges_late](long_cut_without_compactor_converges_late.md) | With no compactor, a replica needed a twelfth of its absence to catch up |
| [long_digest_never_ends](long_digest_never_ends.md) | A digest that outlasted `keep` never ended |
| [long_download_causes_an_offer](long_download_causes_an_offer.md) | A gatherer offered its place while it was downloading large segments |
| [long_hole_is_sealed_over](long_hole_is_sealed_over.md) | A hole of more than 32 slots was sealed |
| [long_list_in_a_body_takes_many_times_its_size](long_list_in_a_body_takes_many_times_its_size.md) | A long list in a request took many times its size |
| [long_scans_starve_short_ones](long_scans_starve_short_ones.md) | With no compactor, long scans got short ones refused |
| [long_tide_gap_ends_gathering](long_tide_gap_ends_gathering.md) | After a gatherer with a long `--tide-gap` stopped, nobody took over |
| [lost_answers_to_swaps_stop_snapshots](lost_answers_to_swaps_stop_snapshots.md) | No snapshot was published while the answers to swaps of the manifest were lost |
| [lost_backlog_is_silent_despite_mark](lost_backlog_is_silent_despite_mark.md) | A log that had lost all its last segments ended with no alarm, although its mark showed them |
| [lost_backlog_without_a_mark_is_silent](lost_backlog_without_a_mark_is_silent.md) | A lost backlog without a mark raises no alarm (open) |
| [lost_carrier_behind_seal_needs_repair](lost_carrier_behind_seal_needs_repair.md) | One lost carrier behind a seal stopped strong reads until `repair` |
| [lost_gatherer_seal_forks_history](lost_gatherer_seal_forks_history.md) | One lost seal and a paused gatherer forked the history |
| [lost_last_segment_is_silent](lost_last_segment_is_silent.md) | A saved write was in only one object |
| [lost_last_tide_drops_a_keyed_write](lost_last_tide_drops_a_keyed_write.md) | A keyed write is gone with a dead gatherer's last tide and its copy |
| [lost_log_and_its_tides_leave_no_trace](lost_log_and_its_tides_leave_no_trace.md) | A log that was lost with all tides since its admission left no trace |
| [lost_log_seal_loses_later_write](lost_log_seal_loses_later_write.md) | A replica saved a write in the slot of its lost seal |
| [lost_log_seal_shows_refused_write](lost_log_seal_shows_refused_write.md) | A refused write appeared after the store had lost a seal |
| [lost_manifest_revives_a_quorum_that_was_given_up](lost_manifest_revives_a_quorum_that_was_given_up.md) | One lost manifest undid a forced promotion |
| [lost_old_seal_is_never_put_back](lost_old_seal_is_never_put_back.md) | The lost seal of an old term was never put back |
| [lost_region_is_waited_for_too_long](lost_region_is_waited_for_too_long.md) | Writes showed after 5 s when a region was lost |
| [lost_segments_come_back_one_at_a_time](lost_segments_come_back_one_at_a_time.md) | A replica stored a row of lost segments again only one at a time |
| [lost_snapshot_file_loses_rows](lost_snapshot_file_loses_rows.md) | One lost snapshot file lost its rows for good |
| [lost_upload_blocks_replica](lost_upload_blocks_replica.md) | After an outage that caught a large write, its replica refused writes for 30 s more |
| [lost_upload_outlasts_ten_seconds](lost_upload_outlasts_ten_seconds.md) | One unanswered PUT of a large tide stopped all writes for 12 s |
| [lucky_gatherer_stops_late](lucky_gatherer_stops_late.md) | A gatherer that alone got 503s stopped late, and left a gap |
| [made_up_homes_stall_replica](made_up_homes_stall_replica.md) | One client's keys with made-up homes stalled a replica |
| [made_up_token_splits_register](made_up_token_splits_register.md) | A made-up session token made replicas disagree |
| [mailboxes_admit_too_few_replicas](mailboxes_admit_too_few_replicas.md) | While LIST failed, only 16 replicas were admitted every 2 s |
| [many_due_rows_expire_late](many_due_rows_expire_late.md) | Many rows that were due together expired late |
| [marks_of_lost_history_stay](marks_of_lost_history_stay.md) | `repair` left the marks of a lost history in the bucket |
| [migration_counts_key_twice](migration_counts_key_twice.md) | A dated key counted twice after a migration |
| [migration_waits_for_the_reaper](migration_waits_for_the_reaper.md) | The runbook's migration never ended if the old compactors had `--expire` |
| [mirror_blip_makes_forced_promotion_lose_far_more](mirror_blip_makes_forced_promotion_lose_far_more.md) | A short fault of a mirror made a forced promotion lose far more than a second |
| [mirror_deletes_the_only_newer_copy](mirror_deletes_the_only_newer_copy.md) | Mirrors deleted the only newer copy after a rollback of the home |
| [mirror_lost_during_promotion_stops_the_database](mirror_lost_during_promotion_stops_the_database.md) | A mirror that was lost during a promotion stopped the database for good |
| [move_calls_a_slower_place_unused](move_calls_a_slower_place_unused.md) | A move called a slower place unused |
| [nearer_standby_is_late_for_its_handover](nearer_standby_is_late_for_its_handover.md) | A nearer standby was late for the handover that it had asked for |
| [new_replica_gives_too_low_an_age](new_replica_gives_too_low_an_age.md) | A replica that has just started gives too low an age |
| [new_replica_is_stale_after_a_stall](new_replica_is_stale_after_a_stall.md) | A replica that started while the tides stalled marked healthy answers `stale` |
| [new_replica_misses_write_behind_lost_segment](new_replica_misses_write_behind_lost_segment.md) | After one loss, a starting replica could miss a saved write |
| [new_terms_backlog_shows_late](new_terms_backlog_shows_late.md) | At the peak, the loss of US-East took 8 s to show writes, and refused some |
| [no_promotion_after_the_new_home_went_back](no_promotion_after_the_new_home_went_back.md) | No mirror could be promoted after the new home had gone back to a mirror |
| [no_such_row_is_forgotten](no_such_row_is_forgotten.md) | After `no_such_row`, the same session read that row on another replica |
| [no_takeover_without_the_manifest](no_takeover_without_the_manifest.md) | If nobody could store the manifest, nobody replaced a dead gatherer |
| [not_deleted_since_is_false_after_other_writes](not_deleted_since_is_false_after_other_writes.md) | `not_deleted_since` was false for a row that nobody had deleted |
| [null_key_ends_as_unknown](null_key_ends_as_unknown.md) | TypeScript's null key ended as an unknown write |
| [old_check_vouches_for_an_emptied_place](old_check_vouches_for_an_emptied_place.md) | A check from before a place was emptied vouched for its "absent" |
| [old_date_in_a_tide_hides_a_delete](old_date_in_a_tide_hides_a_delete.md) | A tide with an old date hid a delete from a late write |
| [old_disk_replays_every_tide](old_disk_replays_every_tide.md) | A replica on a disk that was a minute old needed over 10 s to answer |
| [old_join_request_lowers_timestamps](old_join_request_lowers_timestamps.md) | After an outage, a slow replica's later write lost to an earlier one |
| [old_joins_lock_out_new_replicas](old_joins_lock_out_new_replicas.md) | While DELETE failed, 2,000 old join requests kept new replicas out |
| [old_loss_report_hides_a_rolled_back_home](old_loss_report_hides_a_rolled_back_home.md) | After any earlier repair, a rolled-back home was no longer seen to be behind its mirror |
| [old_manifest_and_pointer_start_second_history](old_manifest_and_pointer_start_second_history.md) | An old manifest with an old pointer began a second history |
| [old_manifest_destroys_newer_data](old_manifest_destroys_newer_data.md) | An old manifest made restarted processes destroy newer data |
| [old_manifest_without_list_starts_second_history](old_manifest_without_list_starts_second_history.md) | An old manifest with its old copy and pointer began a second history while LIST failed |
| [old_reading_raises_timestamp](old_reading_raises_timestamp.md) | A write was stamped ten minutes ahead after two wrong dates |
| [old_tides_in_conditions_get_another_token_refused](old_tides_in_conditions_get_another_token_refused.md) | Conditions that named an old tide got another token's writes refused |
| [one_bad_date_header_jumps_clock](one_bad_date_header_jumps_clock.md) | One wrong `Date` header moved the database's clock for good |
| [one_customers_write_discards_the_index](one_customers_write_discards_the_index.md) | One customer's small write made every replica discard its index |
| [one_failed_request_leaves_a_bucket_out](one_failed_request_leaves_a_bucket_out.md) | One failed request could cost a write that another bucket had forgotten |
| [one_fast_error_starves_cold_reads](one_fast_error_starves_cold_reads.md) | Cold reads timed out long after one quick error |
| [one_fast_timer_carries_clock_ahead](one_fast_timer_carries_clock_ahead.md) | A standby with a fast timer took over, and later register writes lost to earlier ones |
| [one_fault_at_log_end_needs_repair](one_fault_at_log_end_needs_repair.md) | One fault at the end of a log stopped strong reads until `repair` |
| [one_imported_deadline_stops_every_revert](one_imported_deadline_stops_every_revert.md) | One imported deadline stopped every revert |
| [one_lost_tide_hides_later_versions](one_lost_tide_hides_later_versions.md) | After one tide was lost, every later version was said not to exist |
| [one_lost_tide_lowers_age](one_lost_tide_lowers_age.md) | The 404s of one lost tide made an age too low |
| [one_lost_tide_resets_a_watch](one_lost_tide_resets_a_watch.md) | One lost tide reset a watch |
| [one_places_404_keeps_answers_fresh](one_places_404_keeps_answers_fresh.md) | One place's 404 kept a quorum's answers fresh |
| [one_reader_gets_others_refused](one_reader_gets_others_refused.md) | One client's flood of reads got other clients' reads refused |
| [one_slow_answer_stalls_log](one_slow_answer_stalls_log.md) | One answer that trickled in kept the replicas apart for a minute |
| [one_slow_download_delays_later_takeovers](one_slow_download_delays_later_takeovers.md) | One slow download delayed later takeovers |
| [one_slow_read_causes_a_takeover](one_slow_read_causes_a_takeover.md) | One slow answer made a gatherer offer its place |
| [one_takeover_sets_off_more](one_takeover_sets_off_more.md) | One takeover set off more |
| [one_timer_jump_turns_keys_away](one_timer_jump_turns_keys_away.md) | One machine's timer jumped by a day, and every new dated key was rejected |
| [one_token_keeps_the_turn_for_huge_answers](one_token_keeps_the_turn_for_huge_answers.md) | One token could keep the turn for huge answers |
| [one_token_takes_every_connection](one_token_takes_every_connection.md) | One token could take every connection, or every request |
| [one_token_takes_shared_memory_and_fetches](one_token_takes_shared_memory_and_fetches.md) | One token could take the memory for answers and bodies, the fetches and the streams |
| [one_token_takes_the_memory_for_waiting_writes](one_token_takes_the_memory_for_waiting_writes.md) | One token could take the memory for waiting writes |
| [one_value_makes_group_discard_the_index](one_value_makes_group_discard_the_index.md) | One value made every `group` query discard the index |
| [one_wrong_store_server_stops_writes](one_wrong_store_server_stops_writes.md) | One store server with a wrong clock stopped writes |
| [other_conditions_pass_for_a_replay](other_conditions_pass_for_a_replay.md) | Another conditional write under a used key was answered as a repeat |
| [other_write_is_told_saved](other_write_is_told_saved.md) | A different write under a used key was told "saved" |
| [outage_after_a_wrong_clock_delays_expiry](outage_after_a_wrong_clock_delays_expiry.md) | An outage after a wrong clock delayed expiry for a day |
| [overruled_write_is_not_reported](overruled_write_is_not_reported.md) | A write that a delete overruled was not reported, if its replica had been busy |
| [overtaken_wrong_date](overtaken_wrong_date.md) | A wrong date that was overtaken counted one second twice |
| [owner_saves_past_a_lost_seal](owner_saves_past_a_lost_seal.md) | A paused owner saved a write behind lost seals |
| [padded_bookmark_moves_the_session_back](padded_bookmark_moves_the_session_back.md) | A bookmark with a space moved a session back |
| [parquet_export_of_no_rows_replaces_the_file](parquet_export_of_no_rows_replaces_the_file.md) | A Parquet export of a mistyped table replaced the good file |
| [past_throttling_doubles_the_wait](past_throttling_doubles_the_wait.md) | After throttling had ended, half a seal still doubled the wait for a gatherer |
| [paused_gatherer_passes_its_seals_twin](paused_gatherer_passes_its_seals_twin.md) | A reader followed a paused gatherer past one lost seal |
| [paused_replica_counts_plain_key_twice](paused_replica_counts_plain_key_twice.md) | An attempt with a plain key counted again after its replica had been paused |
| [paused_replica_saves_into_an_emptied_former_home](paused_replica_saves_into_an_emptied_former_home.md) | A paused replica saved into an emptied former home |
| [pauses_then_death_stall_fleet](pauses_then_death_stall_fleet.md) | After some pauses of gatherers, one death stopped all writes from spreading for half a minute |
| [pipelined_write_revives_row](pipelined_write_revives_row.md) | A pipelined write undid what was written while it waited on its connection |
| [place_is_emptied_during_its_refill](place_is_emptied_during_its_refill.md) | A place that was emptied again during its refill was trusted |
| [place_that_takes_no_writes_counts_as_spare](place_that_takes_no_writes_counts_as_spare.md) | A place that refused writes counted as spare |
| [plain_key_counts_twice_after_an_import_of_rows](plain_key_counts_twice_after_an_import_of_rows.md) | A plain key counted again after an import of plain rows |
| [plain_key_is_taken_for_dated](plain_key_is_taken_for_dated.md) | An ordinary key was rejected as too old, or its write was dropped as a repeat of another |
| [plain_write_waits_for_the_gatherer](plain_write_waits_for_the_gatherer.md) | A plain write waited for a takeover |
| [plain_writes_wait_for_a_long_takeover](plain_writes_wait_for_a_long_takeover.md) | Plain writes waited for a long takeover |
| [promote_changes_a_database_of_format_4](promote_changes_a_database_of_format_4.md) | `places promote` left a database of format 4 that neither program could start on |
| [promotion_after_a_repair_stops_the_database](promotion_after_a_repair_stops_the_database.md) | A promotion after a repair stopped the database |
| [promotion_after_rollback_drops_the_mirrors_writes](promotion_after_rollback_drops_the_mirrors_writes.md) | A promotion after a rollback dropped the mirror's writes |
| [promotion_inherits_tides_that_repair_gave_up](promotion_inherits_tides_that_repair_gave_up.md) | After a promotion, `verify` calls the tides damaged that `repair` has given up |
| [promotion_leaves_stranded_saved_writes_behind](promotion_leaves_stranded_saved_writes_behind.md) | A promotion left the last copy of saved writes in the old home |
| [promotion_moves_the_prefix_that_a_copy_replaced](promotion_moves_the_prefix_that_a_copy_replaced.md) | A promotion moved the prefix that a copy had replaced |
| [promotion_races_a_move_to_a_quorum](promotion_races_a_move_to_a_quorum.md) | A promotion could freeze a home that had just become a quorum |
| [promotion_stops_the_database_at_a_damaged_old_seal](promotion_stops_the_database_at_a_damaged_old_seal.md) | A promotion stopped the database at a damaged old seal |
| [promotion_takes_a_lost_tide_for_the_end](promotion_takes_a_lost_tide_for_the_end.md) | A promotion dropped every tide after a lost one, and said that nothing was lost |
| [python_client_never_fails_back_over_a_long_link](python_client_never_fails_back_over_a_long_link.md) | A Python client never failed back over a long link |
| [python_encodes_writes_slowly](python_encodes_writes_slowly.md) | Python encoded writes about six times slower than the release |
| [python_key_is_dated_decades_ahead](python_key_is_dated_decades_ahead.md) | A Python client could date a first key decades ahead |
| [query_misses_text_that_looks_like_a_number](query_misses_text_that_looks_like_a_number.md) | `tidemark query` missed text that looks like a number |
| [query_never_retries_restarted_index](query_never_retries_restarted_index.md) | A call never asked a restarted replica again |
| [queueing_store_gets_writes_refused](queueing_store_gets_writes_refused.md) | On a store that only queued, a fleet refused writes |
| [quiet_replica_stops_saving_after_a_move](quiet_replica_stops_saving_after_a_move.md) | After a bucket was replaced, a quiet replica saved nothing for a minute |
| [random_503s_prolong_a_shortage](random_503s_prolong_a_shortage.md) | Open: after a shortage, 1% of random 503s keep the fleet slowed |
| [ranked_writes_with_keys_corrupt_a_busy_row](ranked_writes_with_keys_corrupt_a_busy_row.md) | The compactor published a file that nobody could read, and a busy row was lost |
| [read_only_disk_stops_replica](read_only_disk_stops_replica.md) | A replica did not start on a read-only disk |
| [read_only_export_trusts_a_copy](read_only_export_trusts_a_copy.md) | A read-only export had a write that never counted |
| [read_token_stops_writes](read_token_stops_writes.md) | A token that may only read stopped all writes |
| [reads_behind_haproxy_fail_as_an_outage_begins](reads_behind_haproxy_fail_as_an_outage_begins.md) | Behind HAProxy, reads failed for a second as an outage began |
| [reads_fetch_from_every_tide](reads_fetch_from_every_tide.md) | With little memory and no compactor, a read fetched from every tide |
| [rebuilt_tide_ends_strong_read_early](rebuilt_tide_ends_strong_read_early.md) | After `repair` had rebuilt a tide, a strong read missed a saved write |
| [rebuilt_tide_has_another_order](rebuilt_tide_has_another_order.md) | A tide that was made again had another order, and lost a write |
| [redirect_counts_as_saved](redirect_counts_as_saved.md) | Writes were reported saved while a gateway redirected to its maintenance page |
| [redirect_of_a_backup_shows_the_token_to_a_stranger](redirect_of_a_backup_shows_the_token_to_a_stranger.md) | A redirect sent a backup's session token to another server |
| [refill_misses_a_write_in_flight](refill_misses_a_write_in_flight.md) | A write was saved on the word of a place that had been emptied since |
| [refused_delete_blocks_writes_for_a_minute](refused_delete_blocks_writes_for_a_minute.md) | A refused checked delete blocked writes with `if_exists` for a minute |
| [refused_delete_causes_no_such_row](refused_delete_causes_no_such_row.md) | `if_exists` said `no_such_row` for a row that always existed |
| [refused_writes_fill_the_audit_log](refused_writes_fill_the_audit_log.md) | A limited token could fill the audit log, and so stop every write |
| [reload_accepts_an_expired_certificate](reload_accepts_an_expired_certificate.md) | A reload accepted an expired certificate |
| [reload_puts_an_empty_line_in_the_audit_log](reload_puts_an_empty_line_in_the_audit_log.md) | A SIGHUP put an empty line in the audit log |
| [removed_mirror_keeps_rows_in_its_tides](removed_mirror_keeps_rows_in_its_tides.md) | A removed mirror kept rows in its tides |
| [removed_token_goes_on_working](removed_token_goes_on_working.md) | A token that was removed went on working |
| [repair_cannot_rebuild_a_tide_after_a_promotion](repair_cannot_rebuild_a_tide_after_a_promotion.md) | After a promotion, one lost tide cost all later writes |
| [repair_changes_a_quorum_of_format_4](repair_changes_a_quorum_of_format_4.md) | `verify` called a sound quorum of format 4 emptied, and `repair` changed it |
| [repair_drops_a_proposal_that_a_later_write_followed](repair_drops_a_proposal_that_a_later_write_followed.md) | `repair` dropped a delete or an add that a later write had followed |
| [repair_drops_competing_conditional_writes](repair_drops_competing_conditional_writes.md) | `repair` dropped a conditional write whose row had another write |
| [repair_drops_keyed_writes_of_lost_tides](repair_drops_keyed_writes_of_lost_tides.md) | `repair` dropped the keyed writes of lost tides |
| [repair_drops_new_writes_of_returned_replica](repair_drops_new_writes_of_returned_replica.md) | `repair` gave up writes that a returned replica had just saved |
| [repair_drops_writes_that_share_a_receipts_copy](repair_drops_writes_that_share_a_receipts_copy.md) | `repair` dropped keyed writes that shared a copy of a receipt |
| [repair_empties_segments_of_live_replica](repair_empties_segments_of_live_replica.md) | `repair` destroyed saved writes that their replica was storing again |
| [repair_ends_before_retiring_tide](repair_ends_before_retiring_tide.md) | `repair` calls segments repaired just before a tide retires their log without them |
| [repair_ends_the_history_at_a_lost_takeover](repair_ends_the_history_at_a_lost_takeover.md) | `repair` gave up intact tides if a takeover's seal was lost |
| [repair_gives_up_segments_of_mending_replica](repair_gives_up_segments_of_mending_replica.md) | `repair` saw a returned replica mend one segment, and at once gave up the next |
| [repair_gives_up_snapshot_unnamed](repair_gives_up_snapshot_unnamed.md) | `repair` gave up an intact snapshot, and named none of its rows |
| [repair_guesses_for_a_terms_last_tides](repair_guesses_for_a_terms_last_tides.md) | `repair` had to guess for a gatherer's last tides |
| [repair_guesses_the_gatherers_verdicts](repair_guesses_the_gatherers_verdicts.md) | `repair` had to guess which proposals lost tides had accepted |
| [repair_ignores_mark_of_emptied_log](repair_ignores_mark_of_emptied_log.md) | `repair` said "Lost: nothing", and deleted a mark that showed lost segments |
| [repair_ignores_mark_of_readmitted_log](repair_ignores_mark_of_readmitted_log.md) | `repair` ignored the mark of a log that only lost tides had admitted |
| [repair_ignores_mark_of_reused_log_id](repair_ignores_mark_of_reused_log_id.md) | The mark of an emptied log shows no loss once its id has been given out again |
| [repair_keeps_a_second_history_of_equal_generation](repair_keeps_a_second_history_of_equal_generation.md) | `repair` kept a second history that had reached the first one's generation |
| [repair_leaves_a_lost_carrier_in_one_place](repair_leaves_a_lost_carrier_in_one_place.md) | `repair` left a log's last carrier in one place |
| [repair_leaves_a_report_of_no_loss](repair_leaves_a_report_of_no_loss.md) | `repair` left a report of a loss that never happened |
| [repair_leaves_carried_segment_lost](repair_leaves_carried_segment_lost.md) | `repair` left a carried segment lost |
| [repair_lets_an_add_outlive_its_remove](repair_lets_an_add_outlive_its_remove.md) | After `repair`, a removed member was back |
| [repair_loses_writes_without_saying_so](repair_loses_writes_without_saying_so.md) | `repair` gave up saved writes without saying so |
| [repair_misplaces_deletes](repair_misplaces_deletes.md) | `repair` gave a lost delete the wrong tide |
| [repair_misses_tides_that_only_a_mirror_has](repair_misses_tides_that_only_a_mirror_has.md) | `repair` misses lost tides that only a mirror has |
| [repair_names_mended_slots_with_emptied_ones](repair_names_mended_slots_with_emptied_ones.md) | `repair` names a whole run of slots as lost, although some of them came back |
| [repair_never_ends_at_listed_lost_segment](repair_never_ends_at_listed_lost_segment.md) | `repair` planned again for ever, if a lost segment was still listed |
| [repair_omits_lost_slot_before_damaged_carrier](repair_omits_lost_slot_before_damaged_carrier.md) | `repair` did not name a lost segment whose carrier was damaged |
| [repair_overlooks_mark_below_admitted_log](repair_overlooks_mark_below_admitted_log.md) | `repair` named no loss for an emptied log whose id was below one that it admitted again |
| [repair_plan_hides_its_deletes](repair_plan_hides_its_deletes.md) | A repair failed halfway on deletes that its plan had not named |
| [repair_plan_omits_carried_rows](repair_plan_omits_carried_rows.md) | The plan of `repair` left out a segment that only its carrier had |
| [repair_reports_kept_writes_as_lost](repair_reports_kept_writes_as_lost.md) | `repair` reported writes as lost that were kept |
| [repair_reports_mended_segments_as_emptied](repair_reports_mended_segments_as_emptied.md) | `repair` reports segments as lost and emptied, although it has emptied none |
| [repair_revives_a_former_home](repair_revives_a_former_home.md) | `repair` revived a former home |
| [repair_revives_deleted_rows](repair_revives_deleted_rows.md) | `repair` brought a deleted row back and lost saved writes, and named none of them |
| [repair_seals_behind_live_replica](repair_seals_behind_live_replica.md) | After `repair`, a returning replica saved new writes behind the seals |
| [repair_seals_below_a_returning_replica](repair_seals_below_a_returning_replica.md) | `repair` could seal a log beneath writes that a returning replica had just saved |
| [repair_seals_over_lost_last_tide](repair_seals_over_lost_last_tide.md) | `repair` destroyed a saved keyed write that a restart would have kept |
| [repair_takes_late_mend_of_retired_log_for_a_repair](repair_takes_late_mend_of_retired_log_for_a_repair.md) | `repair` called segments repaired that were stored again after their log had been retired |
| [repair_takes_retirement_for_a_mend](repair_takes_retirement_for_a_mend.md) | `repair` said that lost segments were back, because their log had been retired |
| [replayed_changes_give_another_state](replayed_changes_give_another_state.md) | Replaying `changes` gave other rows than the database had |
| [replayed_key_counts_again_after_limits_change](replayed_key_counts_again_after_limits_change.md) | A replayed key counted again after its new token's limits changed |
| [replica_starts_on_a_quorum_that_was_given_up](replica_starts_on_a_quorum_that_was_given_up.md) | A replica started on a quorum that was given up |
| [replicas_credentials_can_destroy_the_database](replicas_credentials_can_destroy_the_database.md) | A replica's credentials can destroy the database |
| [replicas_outbid_each_other_in_turn](replicas_outbid_each_other_in_turn.md) | While one place took no writes, a quorum's replicas outbid each other in turn |
| [replicas_rows_are_readable_by_every_user](replicas_rows_are_readable_by_every_user.md) | Every local user could read a replica's rows |
| [rescue_by_scan_fails_at_large_row](rescue_by_scan_fails_at_large_row.md) | The runbook's rescue from a replica failed at a large row |
| [rescue_of_a_large_row_drops_its_ranks](rescue_of_a_large_row_drops_its_ranks.md) | The rescue of a large row dropped its ranks |
| [resend_from_another_client_is_refused](resend_from_another_client_is_refused.md) | A write that was resent from another language got `key_reused` |
| [resend_with_other_escapes_is_called_reused](resend_with_other_escapes_is_called_reused.md) | A saved write was called `key_reused` when another library encoded it |
| [resent_key_is_called_misdated](resent_key_is_called_misdated.md) | A resent write was refused as misdated after an outage |
| [restart_forgets_own_writes](restart_forgets_own_writes.md) | A restarted replica answered without a write that it had saved and shown |
| [restarts_keep_dead_values](restarts_keep_dead_values.md) | Unset values stayed in the snapshot while the compactor was restarted now and then |
| [restore_log_drops_a_write_beside_a_delete](restore_log_drops_a_write_beside_a_delete.md) | `repair --restore-log` destroyed a saved write, and said that it was restored |
| [restore_log_fails_after_unrelated_deletes](restore_log_fails_after_unrelated_deletes.md) | `repair --restore-log` always failed after 300 deletes of other rows |
| [restore_plan_keeps_an_erased_key](restore_plan_keeps_an_erased_key.md) | In a restored database, an erased row's key stayed for ever |
| [restore_reports_a_version_it_did_not_restore](restore_reports_a_version_it_did_not_restore.md) | `restore` reported a version that it had not restored |
| [restore_runs_kept_mirrors_ahead](restore_runs_kept_mirrors_ahead.md) | Random runs restored a home, and left its mirrors ahead |
| [restored_database_denies_its_history](restored_database_denies_its_history.md) | A restored database denied its first moments |
| [restored_home_ignores_receipt](restored_home_ignores_receipt.md) | A key with a home counted twice after a restore |
| [restored_receipts_expire_before_replay](restored_receipts_expire_before_replay.md) | Replaying a queue after a restore counted a write twice |
| [restored_value_beats_later_writes_of_its_rank](restored_value_beats_later_writes_of_its_rank.md) | After `restore`, a saved write lost to the restored value of its rank |
| [restored_write_calls_its_resend_reused](restored_write_calls_its_resend_reused.md) | A restored write's resend got `key_reused` |
| [resumed_watch_leaves_session_behind](resumed_watch_leaves_session_behind.md) | A read after a resumed watch could be older than the bookmark |
| [resumed_watch_never_moves](resumed_watch_never_moves.md) | A watch that resumed from far back never moved |
| [resumed_watch_on_long_keys_passes_memory](resumed_watch_on_long_keys_passes_memory.md) | Resumed watches of long keys took a replica far past its memory |
| [resync_raises_a_waiting_write](resync_raises_a_waiting_write.md) | A write that waited through a resync beat later writes |
| [resync_refuses_waiting_write](resync_refuses_waiting_write.md) | After a lost tide, a healthy replica refused a write that was waiting |
| [retried_delete_shuts_out_writes_with_if_exists](retried_delete_shuts_out_writes_with_if_exists.md) | No write with `if_exists` was saved while a checked delete was retried |
| [returning_replica_is_not_ready_while_places_lose_objects](returning_replica_is_not_ready_while_places_lose_objects.md) | A replica that restarts is not ready in time while every bucket loses objects |
| [returning_replica_saves_into_an_emptied_place](returning_replica_saves_into_an_emptied_place.md) | A replica whose log had ended saved writes into an emptied place, and they were lost |
| [returning_replica_stays_in_the_old_list](returning_replica_stays_in_the_old_list.md) | A replica that had missed a replacement never took writes again |
| [returning_replica_takes_old_tides_for_new](returning_replica_takes_old_tides_for_new.md) | A returning replica took old tides for new |
| [revert_brings_back_row_erased_meanwhile](revert_brings_back_row_erased_meanwhile.md) | A revert brought back a row that was erased while it ran |
| [revert_deletes_a_row_written_after_it_began](revert_deletes_a_row_written_after_it_began.md) | `revert --delete-new` erased writes that came after it began |
| [revert_gives_up_on_a_counter_that_became_a_register](revert_gives_up_on_a_counter_that_became_a_register.md) | `revert` called a row busy whose counter had become a register |
| [revert_leaves_a_new_counter_at_zero](revert_leaves_a_new_counter_at_zero.md) | `revert` sets a counter that did not exist to 0 (open) |
| [revert_puts_back_a_passed_deadline](revert_puts_back_a_passed_deadline.md) | A revert had live rows deleted by an old deadline |
| [revert_puts_back_part_of_a_large_row](revert_puts_back_part_of_a_large_row.md) | A revert put back part of a large row |
| [revert_skips_a_row_deleted_before_the_snapshot](revert_skips_a_row_deleted_before_the_snapshot.md) | `revert` skipped a row that was deleted before its snapshot |
| [revert_takes_an_emptied_row_for_a_deleted_one](revert_takes_an_emptied_row_for_a_deleted_one.md) | A revert took an emptied row for a deleted one |
| [revert_without_history_brings_back_erased_fields](revert_without_history_brings_back_erased_fields.md) | Without the tides, a revert brought back erased fields |
| [rival_leaves_copy_damaged](rival_leaves_copy_damaged.md) | A tide's copy could stay damaged after its slot was won |
| [rival_seals_raise_alarm](rival_seals_raise_alarm.md) | A move to a quorum raised a false alarm about a lost tide |
| [rollback_between_epochs_leaves_no_trace](rollback_between_epochs_leaves_no_trace.md) | A rollback of 14 s left no trace after a compactor's crash, and a write was lost |
| [rollback_check_passes_on_damaged_answers](rollback_check_passes_on_damaged_answers.md) | The check for a rollback passed after two damaged answers |
| [rollback_loses_later_writes_late](rollback_loses_later_writes_late.md) | A swap of the manifest from before a rollback replaced the new history |
| [rollback_under_running_processes_is_silent](rollback_under_running_processes_is_silent.md) | After a rollback, processes went on saving, or stopped without saying what was lost |
| [row_expires_early_after_remember_was_raised](row_expires_early_after_remember_was_raised.md) | A row expired early after `remember` was raised |
| [row_expires_early_if_the_gatherer_restarts_after_a_jump](row_expires_early_if_the_gatherer_restarts_after_a_jump.md) | A row expired early if the gatherer restarted after a jump of the clocks |
| [row_expires_while_the_right_clock_is_paused](row_expires_while_the_right_clock_is_paused.md) | A row expired early while the only right clock was paused |
| [row_read_again_is_older_than_event](row_read_again_is_older_than_event.md) | A client's watch missed a change, because it had read the row again |
| [rows_above_the_header_are_dropped](rows_above_the_header_are_dropped.md) | Rows above a CSV file's header were dropped |
| [rust_call_outlasts_retry_for](rust_call_outlasts_retry_for.md) | A call in Rust outlasted `retry_for` |
| [rust_client_panics_on_stored_value](rust_client_panics_on_stored_value.md) | The Rust client panicked on a value that it had read |
| [rust_client_reads_other_floats](rust_client_reads_other_floats.md) | The Rust client read back another float than was saved |
| [rust_client_retries_431](rust_client_retries_431.md) | The Rust client retried a request that was too long, and moved other sessions |
| [rust_query_sends_nan_as_null](rust_query_sends_nan_as_null.md) | A Rust `Query` sent NaN and infinity as `null` |
| [s3_rounds_date_up](s3_rounds_date_up.md) | With right clocks, the earlier write won on a store that rounds `Date` up |
| [sale_is_called_contended_when_its_log_ends](sale_is_called_contended_when_its_log_ends.md) | A sale got `contended`, although no write conflicted with it |
| [salvage_ignores_better_twin](salvage_ignores_better_twin.md) | `export --skip-corrupt` gave up rows that the twin still had |
| [saved_write_is_called_refused_after_a_new_token](saved_write_is_called_refused_after_a_new_token.md) | A saved write was called refused after its token was replaced |
| [scan_ends_silently_after_a_failure](scan_ends_silently_after_a_failure.md) | A scan seemed complete when it was used again after a failure |
| [scan_hides_that_it_is_stale](scan_hides_that_it_is_stale.md) | The libraries' `scan` and `query` gave stale rows with no mark or version |
| [seal_in_copy_doubles_the_wait](seal_in_copy_doubles_the_wait.md) | A standby that died between its seal's two PUTs doubled the wait for a gatherer |
| [seal_in_one_place_keeps_answers_fresh](seal_in_one_place_keeps_answers_fresh.md) | A quorum's answers lacked saved writes and were not `stale`, after a seal in one bucket |
| [sealed_replica_forgets_own_writes](sealed_replica_forgets_own_writes.md) | A replica stopped showing writes that it had saved and shown |
| [seaweedfs_ports_are_taken](seaweedfs_ports_are_taken.md) | SeaweedFS sometimes could not start in the tests |
| [second_cut_finds_no_copy](second_cut_finds_no_copy.md) | A replica that held every row lost that when its link returned briefly |
| [second_pass_takes_the_refilled_twins](second_pass_takes_the_refilled_twins.md) | A place that was emptied twice cost a saved write |
| [second_rebuild_counts_key_twice](second_rebuild_counts_key_twice.md) | A second repair of the tides counted a keyed write twice |
| [second_reload_grants_what_a_cut_off_file_lacks](second_reload_grants_what_a_cut_off_file_lacks.md) | A second reload accepted a token file that was cut off |
| [second_restore_counts_key_twice](second_restore_counts_key_twice.md) | A keyed write counted twice after a second restore |
| [second_session_header_is_ignored](second_session_header_is_ignored.md) | A second session header was ignored |
| [segment_in_a_silent_place_stalls_every_log](segment_in_a_silent_place_stalls_every_log.md) | A dead replica's last segments in a rolled back or slow place stopped a quorum for 90 s |
| [session_goes_back_at_rebuilt_tide](session_goes_back_at_rebuilt_tide.md) | A session could go backward at a tide that `repair` had rebuilt |
| [set_is_split_at_two_kinds_of_separator](set_is_split_at_two_kinds_of_separator.md) | A set was split at two kinds of separator |
| [shared_download_hangs_a_reader](shared_download_hangs_a_reader.md) | A shared download hung the reader of a log |
| [shared_downloads_were_not_replayable](shared_downloads_were_not_replayable.md) | A seed did not fix a simulation with shared downloads |
| [shell_names_wrong_home](shell_names_wrong_home.md) | Behind a load balancer, most writes of the shell waited 3 s |
| [shell_query_from_a_number_takes_all_text_silently](shell_query_from_a_number_takes_all_text_silently.md) | `query --from 2000` took in all text, with no warning |
| [shell_refuses_negative_numbers_with_a_signed_exponent](shell_refuses_negative_numbers_with_a_signed_exponent.md) | The shell refused `-1e-05` as a value |
| [shell_saves_json_as_string](shell_saves_json_as_string.md) | `tidemark set` saved one kind of JSON object as a string |
| [shell_says_refused_for_a_saved_write](shell_says_refused_for_a_saved_write.md) | `tidemark incr` said "refused" for a saved write |
| [short_downloads_raise_a_false_alarm](short_downloads_raise_a_false_alarm.md) | Two downloads that ended early raised a false alarm |
| [short_push_gap_outruns_gatherer](short_push_gap_outruns_gatherer.md) | A short push gap filled a log faster than the gatherer read it |
| [short_rollback_is_overlooked](short_rollback_is_overlooked.md) | Running processes went on after a rollback of 2 s |
| [short_rollback_of_retired_log_is_overlooked](short_rollback_of_retired_log_is_overlooked.md) | A short rollback was overlooked if the replica that wrote in it had shut down |
| [short_terms_hold_expiry_back](short_terms_hold_expiry_back.md) | Many short terms held expiry back |
| [short_timeout_is_blamed_on_the_audit_log](short_timeout_is_blamed_on_the_audit_log.md) | A write's short timeout was blamed on the audit log |
| [short_token_is_accepted](short_token_is_accepted.md) | A token of four letters was accepted |
| [sick_compactors_shut_out_replicas](sick_compactors_shut_out_replicas.md) | Two compactors that could not store a large tide kept the healthy replicas out |
| [sick_connections_are_kept](sick_connections_are_kept.md) | A replica stayed cut off after the store's endpoint had moved |
| [silence_begins_before_last_tide](silence_begins_before_last_tide.md) | A standby that had just caught up replaced a live gatherer |
| [silent_flood_closes_sent_requests](silent_flood_closes_sent_requests.md) | Silent connections closed a token holder's, although its request had arrived |
| [slow_bucket_forks_the_history_at_a_takeover](slow_bucket_forks_the_history_at_a_takeover.md) | A takeover left out a bucket that answered in 2.3 s, and the history forked |
| [slow_bucket_gets_healthy_ones_replaced](slow_bucket_gets_healthy_ones_replaced.md) | Beside a slow bucket, the compactor called two healthy ones rolled back |
| [slow_bucket_is_left_out_early](slow_bucket_is_left_out_early.md) | A log was retired without two saved writes, which only a slow bucket had |
| [slow_compactors_stop_freeing_space](slow_compactors_stop_freeing_space.md) | Slow compactors free no space for a minute or more |
| [slow_credentials_never_start](slow_credentials_never_start.md) | A replica never started if its credentials took 5 s |
| [slow_delete_lets_a_delayed_write_revive_the_row](slow_delete_lets_a_delayed_write_revive_the_row.md) | A late write brought a row back after a slow delete |
| [slow_download_finds_no_copy](slow_download_finds_no_copy.md) | Open: a replica that holds all gives up its copy if the new snapshot comes slowly |
| [slow_download_is_taken_for_silence](slow_download_is_taken_for_silence.md) | A quorum sealed a log while a place was still sending its last segment |
| [slow_download_makes_a_place_seem_down](slow_download_makes_a_place_seem_down.md) | A quorum ends a log without a saved write, while its last holder is sending it slowly |
| [slow_fold_refuses_writes](slow_fold_refuses_writes.md) | A replica refused writes while it waited for its own disk |
| [slow_handover](slow_handover.md) | A handover left nobody gathering for two to four seconds |
| [slow_holder_loses_saved_write](slow_holder_loses_saved_write.md) | A quorum lost a saved write to one lost object and a slow place |
| [slow_huge_answer_outlasts_anothers_timeout](slow_huge_answer_outlasts_anothers_timeout.md) | One slow reader delayed other tokens' huge answers past their timeout |
| [slow_links_leave_a_region_far_behind](slow_links_leave_a_region_far_behind.md) | Slow links left a quorum's region far behind |
| [slow_listener_stops_resumed_watches](slow_listener_stops_resumed_watches.md) | One slow listener stopped the other resumed watches |
| [slow_listing_costs_local_snapshot](slow_listing_costs_local_snapshot.md) | A slow listing or write of the disk failed every read |
| [slow_near_standby_displaces_a_gatherer](slow_near_standby_displaces_a_gatherer.md) | A near standby with slow requests kept displacing a healthy far gatherer |
| [slow_own_place_stalls_resumed_watch](slow_own_place_stalls_resumed_watch.md) | A slow own place stalled a resumed watch |
| [slow_place_times_out_strong_reads](slow_place_times_out_strong_reads.md) | One slow place timed out strong reads elsewhere |
| [slow_reads_delay_writes](slow_reads_delay_writes.md) | While every read took 2.5 s, the connection pool collapsed |
| [slow_reads_end_gathering](slow_reads_end_gathering.md) | While the bucket took 2.5 s for each read, nobody gathered |
| [slow_replica_follows_the_store_after_outage](slow_replica_follows_the_store_after_outage.md) | After an outage, a slow replica stamped by a store that was ahead |
| [slow_replica_slows_the_uptime](slow_replica_slows_the_uptime.md) | A replica with a slow wall clock made the uptime run slow for good |
| [slow_store_gets_many_connections](slow_store_gets_many_connections.md) | A slow store got hundreds of new connections from each replica |
| [slow_store_gets_more_requests](slow_store_gets_more_requests.md) | A store that stalled got up to three times its usual requests |
| [slow_store_turns_into_takeovers](slow_store_turns_into_takeovers.md) | A store that was slow for all got more requests, and one gatherer replaced another |
| [slow_uploads_keep_old_answers_fresh](slow_uploads_keep_old_answers_fresh.md) | Answers were called fresh while the uploads of tides were slow |
| [slower_store_keeps_long_gaps](slower_store_keeps_long_gaps.md) | A store that had only turned slower kept the gaps long for over five seconds |
| [slowest_clock_is_ahead](slowest_clock_is_ahead.md) | The time by which rows and keys expire was later than the one clock that should have held it back |
| [slowly_emptied_place_counts_as_filled](slowly_emptied_place_counts_as_filled.md) | A place that was emptied key by key cost a saved write |
| [small_batch_is_called_too_large](small_batch_is_called_too_large.md) | A batch read of 3.6 MB was called too large |
| [small_scans_exhaust_memory](small_scans_exhaust_memory.md) | Small scans over many tides exhausted the memory |
| [small_scans_get_429_over_many_tides](small_scans_get_429_over_many_tides.md) | Small scans over many tides got 429 |
| [small_skew_misorders_other_replicas](small_skew_misorders_other_replicas.md) | One machine was 0.9 s ahead, and two correct replicas ordered their writes by chance |
| [small_writes_blow_up_index_memory](small_writes_blow_up_index_memory.md) | Small writes took an indexed replica far past its memory |
| [snapshot_during_takeover_lacks_saved_writes](snapshot_during_takeover_lacks_saved_writes.md) | A snapshot that was made during a takeover lacked saved writes |
| [snapshot_is_made_twice_beside_a_slow_place](snapshot_is_made_twice_beside_a_slow_place.md) | `snapshot create` begins again beside a slow place |
| [snapshot_is_taken_for_a_tide_number](snapshot_is_taken_for_a_tide_number.md) | A named snapshot was taken for its tide's number |
| [snapshot_of_lost_files_succeeds](snapshot_of_lost_files_succeeds.md) | `snapshot create` succeeded although its files were lost |
| [stale_answer_despite_healthy_replica](stale_answer_despite_healthy_replica.md) | A client gave a stale answer although another of its replicas was healthy |
| [stale_answer_sends_a_tide_to_a_removed_mirror](stale_answer_sends_a_tide_to_a_removed_mirror.md) | A gatherer that resumed sent a tide to a removed mirror |
| [stale_scan_is_not_marked](stale_scan_is_not_marked.md) | `scan --all` and `get --pages` printed stale rows with no mark |
| [stalling_stores_make_far_replicas_not_ready](stalling_stores_make_far_replicas_not_ready.md) | Replicas refused writes as `not_ready` while a quorum's stores kept stalling |
| [stand_in_keeps_a_far_compactor_out](stand_in_keeps_a_far_compactor_out.md) | A replica that stood in kept a far compactor out, so nothing was swept |
| [stand_in_starves_the_claim](stand_in_starves_the_claim.md) | A compactor never got its epoch back from a busy replica |
| [stand_in_stops_at_lost_tide](stand_in_stops_at_lost_tide.md) | With no compactor, one lost tide stopped the folding for good |
| [standby_has_no_credentials_to_compact](standby_has_no_credentials_to_compact.md) | A standby had no credentials to compact |
| [standby_misses_first_heartbeat](standby_misses_first_heartbeat.md) | A standby replaced a live gatherer that was sending heartbeats |
| [standby_prepares_again_during_a_download](standby_prepares_again_during_a_download.md) | A standby's preparations kept it from downloading the next tide |
| [standby_swaps_old_manifest](standby_swaps_old_manifest.md) | A process that never read the newer manifest went on with an old one |
| [start_misses_a_promoted_mirror_without_a_manifest](start_misses_a_promoted_mirror_without_a_manifest.md) | A start missed a promoted mirror that had lost its manifest |
| [start_misses_a_silent_promoted_mirror](start_misses_a_silent_promoted_mirror.md) | A server started on the old home while the promoted mirror was silent or denied access |
| [start_without_compactor_is_slow](start_without_compactor_is_slow.md) | With no compactor, a new replica took ever longer to start |
| [status_hangs_in_a_quorum](status_hangs_in_a_quorum.md) | `status` hung in a quorum |
| [steady_listener_never_gets_ahead](steady_listener_never_gets_ahead.md) | A slow listener got the same rows for ever |
| [stop_after_short_rollback_waits_for_a_retry](stop_after_short_rollback_waits_for_a_retry.md) | A far replica could take more than 10 s to stop after a short rollback |
| [store_and_gatherer_run_fast](store_and_gatherer_run_fast.md) | The store and the gatherer ran fast together, and rows and keys expired early although all other machines were right |
| [store_and_most_machines_run_fast](store_and_most_machines_run_fast.md) | The store and most machines ran fast, and rows were deleted early although one replica was right |
| [store_and_one_machine_creep_ahead](store_and_one_machine_creep_ahead.md) | The store and one replica went ahead in small steps, and rows were deleted minutes early |
| [store_and_one_machine_delete_rows](store_and_one_machine_delete_rows.md) | The store and one replica were a year ahead, and every row with a deadline was deleted |
| [store_stops_without_descriptors](store_stops_without_descriptors.md) | The development store stopped for good after running out of descriptors |
| [stranger_evicts_new_connections](stranger_evicts_new_connections.md) | Silent connections closed a token holder's new one |
| [stranger_exhausts_memory](stranger_exhausts_memory.md) | Someone with no token made a replica take gigabytes |
| [stranger_floods_the_log](stranger_floods_the_log.md) | Someone with no token could fill a replica's log |
| [stranger_stops_writes](stranger_stops_writes.md) | Someone with no token made most writes fail |
| [stray_key_stops_backups](stray_key_stops_backups.md) | One foreign object stopped every export and sweep |
| [stray_quote_and_foreign_sets_are_misread](stray_quote_and_foreign_sets_are_misread.md) | A stray quote still swallowed rows, and `{a,b}` gave wrong members |
| [stray_quote_swallows_rows_with_unquoted_commas](stray_quote_swallows_rows_with_unquoted_commas.md) | A stray quote swallowed rows that had too many cells |
| [stray_quotes_pass_for_one_value](stray_quotes_pass_for_one_value.md) | Two stray quotes passed for one value |
| [stream_tables_exhaust_memory](stream_tables_exhaust_memory.md) | A read token made a replica take more memory than its limits allow |
| [strong_read_misses_behind_long_hole](strong_read_misses_behind_long_hole.md) | A strong read missed the saved writes behind several lost segments |
| [strong_read_misses_behind_lost_segment](strong_read_misses_behind_lost_segment.md) | A strong read missed the saved writes behind a lost segment |
| [sum_is_too_large_because_of_removed_numbers](sum_is_too_large_because_of_removed_numbers.md) | A sum was `too_large` because of numbers that were gone, and that answer had no session |
| [sum_that_is_too_large_has_no_session](sum_that_is_too_large_has_no_session.md) | A session went backward after a sum that was too large |
| [suspend_that_stops_both_clocks](suspend_that_stops_both_clocks.md) | A suspend went unnoticed if it stopped the wall clock too |
| [suspended_replica_keeps_expired_token](suspended_replica_keeps_expired_token.md) | After a suspend, a replica kept its expired token for up to 55 minutes |
| [suspended_replica_says_fresh](suspended_replica_says_fresh.md) | After its machine was suspended, a replica called old data fresh |
| [suspicions](suspicions.md) | What was seen once, or only suspected |
| [swap_hides_a_rollback](swap_hides_a_rollback.md) | A swap of the manifest hides a rollback that comes just before it |
| [sweeper_deletes_forked_tides](sweeper_deletes_forked_tides.md) | The sweeper deleted the evidence that the history had forked |
| [sweeper_deletes_the_last_copy](sweeper_deletes_the_last_copy.md) | The sweeper deleted the last copy of a saved write |
| [swept_files_starve_reads](swept_files_starve_reads.md) | A slow scan began again for as long as writes went on |
| [takeover_has_needless_round_trips](takeover_has_needless_round_trips.md) | Two needless round trips could delay a write during a takeover |
| [takeover_hides_the_shortcut](takeover_hides_the_shortcut.md) | After a takeover, a replica that was behind never moved to the snapshot |
| [takeover_is_reported_as_contention](takeover_is_reported_as_contention.md) | A takeover was reported as contention |
| [takeover_leaves_out_a_slow_bucket](takeover_leaves_out_a_slow_bucket.md) | A takeover left out a slow bucket, and two clients won one lock |
| [takeover_refuses_keyed_write](takeover_refuses_keyed_write.md) | During a takeover, a healthy replica refused keyed writes with `not_ready` |
| [takeover_takes_old_swap_for_its_own](takeover_takes_old_swap_for_its_own.md) | A takeover took duplicates of old swaps for a change of the manifest |
| [takeovers_collide_after_a_place_forgot](takeovers_collide_after_a_place_forgot.md) | A quorum takes writes again too late, after one place forgot while another was down |
| [takeovers_in_a_row_refuse_writes](takeovers_in_a_row_refuse_writes.md) | Healthy replicas refused writes during a series of takeovers |
| [takeovers_overload_the_store](takeovers_overload_the_store.md) | A storm of takeovers stopped all tides |
| [telephone_numbers_lose_their_plus](telephone_numbers_lose_their_plus.md) | A CSV column of telephone numbers lost its plus signs |
| [text_with_a_comma_gets_decimals_refused](text_with_a_comma_gets_decimals_refused.md) | A text with a comma got a file's decimals refused |
| [thawed_compactor_stays_out](thawed_compactor_stays_out.md) | A compactor took its pause for a failure |
| [thousands_point_beside_grouped_decimal_commas](thousands_point_beside_grouped_decimal_commas.md) | `1.250` was a fraction beside `1.234,50` |
| [throttled_age_is_wrong_after_last_tide_is_lost](throttled_age_is_wrong_after_last_tide_is_lost.md) | Answers took their age from 404s that a lost tide had caused |
| [throttled_compactor_keeps_its_epoch](throttled_compactor_keeps_its_epoch.md) | A compactor that alone gets 503s keeps its epoch |
| [throttled_digest_is_refused](throttled_digest_is_refused.md) | On a throttling store, digests got 429 long after the writes had stopped |
| [throttled_drains_list_busy_logs](throttled_drains_list_busy_logs.md) | On a throttled store, strong reads listed most busy logs |
| [throttled_fleet_never_recovers](throttled_fleet_never_recovers.md) | After one outage, a fleet on a throttling bucket never spread a write again |
| [throttled_fleet_swings](throttled_fleet_swings.md) | Under a lasting limit of the store, writes failed in bouts |
| [throttled_gatherer_gives_up](throttled_gatherer_gives_up.md) | When severe throttling began, the gatherer gave up and had no successor |
| [throttled_gatherer_gives_up_late](throttled_gatherer_gives_up_late.md) | A gatherer that alone gets 503s gives up late |
| [throttled_listing_delays_a_snapshot](throttled_listing_delays_a_snapshot.md) | On a throttled store, one refused listing delayed a snapshot by 6 s |
| [throttled_mirror_refuses_light_reads](throttled_mirror_refuses_light_reads.md) | A few cold reads got 429 while their region's bucket throttled |
| [throttled_reader_trusts_restored_tide](throttled_reader_trusts_restored_tide.md) | A throttled replica took a tide that was put back for the newest |
| [throttled_restart_collapses](throttled_restart_collapses.md) | Replicas that restarted together on a throttling bucket took half a minute to answer |
| [throttled_restarts_never_settle](throttled_restarts_never_settle.md) | After restarts on a throttled store, replicas took 28 s to agree |
| [throttled_return_is_late](throttled_return_is_late.md) | Open: a replica that returns to a throttled store can take no writes for over 10 s |
| [throttled_start_replays_too_many_tides](throttled_start_replays_too_many_tides.md) | Replicas that started together on a throttled store needed over 20 s |
| [throttled_start_waits_for_a_tide](throttled_start_waits_for_a_tide.md) | A replica on a throttled store knew of a newer snapshot, and went on replaying |
| [throttled_sweeper_falls_behind](throttled_sweeper_falls_behind.md) | While the store throttled, the bucket grew without bound |
| [tide_from_before_a_restore_passes_unchanged_since](tide_from_before_a_restore_passes_unchanged_since.md) | After an import, a delete with `unchanged_since` erased a newer write |
| [tide_that_only_a_twin_has](tide_that_only_a_twin_has.md) | A tide that only a twin had stopped a quorum |
| [tide_without_copy_loses_keyed_write](tide_without_copy_loses_keyed_write.md) | A keyed write was answered from a tide that had no copy |
| [tides_in_a_slow_bucket_are_read_one_by_one](tides_in_a_slow_bucket_are_read_one_by_one.md) | Nobody gathered while a slow bucket alone had the last tides |
| [time_includes_a_later_expiry](time_includes_a_later_expiry.md) | `--at` a time lacked rows that expired up to a second later |
| [time_notes_get_expire_refused](time_notes_get_expire_refused.md) | A gatherer's notes of the time got `expire` refused |
| [tls_hellos_stop_writes](tls_hellos_stop_writes.md) | Repeating a TLS hello stopped a replica's writes |
| [token_covers_later_delete](token_covers_later_delete.md) | A token seemed to cover a later delete while timestamps were ahead |
| [token_file_is_misread](token_file_is_misread.md) | A token file was misread |
| [token_of_short_lived_log_is_doubted](token_of_short_lived_log_is_doubted.md) | A waiting write saw later writes, after the replica of its token had stopped |
| [two_copies_are_called_a_quorum_with_a_spare](two_copies_are_called_a_quorum_with_a_spare.md) | `places set` on two copies promised a spare bucket that was empty |
| [two_half_cut_gatherers_delay_writes](two_half_cut_gatherers_delay_writes.md) | Two gatherers that are half cut off in a row delay writes by 11 to 15 s |
| [two_items_share_one_joined_key](two_items_share_one_joined_key.md) | Two items got one joined key |
| [two_reverts_correct_a_counter_twice](two_reverts_correct_a_counter_twice.md) | Two reverts corrected each counter twice |
| [two_reverts_correct_a_large_rows_counter_twice](two_reverts_correct_a_large_rows_counter_twice.md) | Two reverts at once corrected the counter of a large row twice |
| [two_slow_readers_end_each_others_huge_answers](two_slow_readers_end_each_others_huge_answers.md) | Two slow readers with one token ended each other's huge answers for ever |
| [typescript_row_has_fields_that_nobody_wrote](typescript_row_has_fields_that_nobody_wrote.md) | In TypeScript, every row seemed to have a field called `constructor` |
| [unchanged_since_fails_for_a_row_that_did_not_change](unchanged_since_fails_for_a_row_that_did_not_change.md) | `unchanged_since` was false for a row that had not changed |
| [unchanged_since_misses_increments_that_cancel](unchanged_since_misses_increments_that_cancel.md) | `unchanged_since` missed later increments that added up to 0 |
| [unclosed_event_loops_leak_descriptors](unclosed_event_loops_leak_descriptors.md) | An `AsyncClient` kept every event loop that was never closed |
| [undo_of_a_promotion_loses_writes](undo_of_a_promotion_loses_writes.md) | Undoing a promotion lost writes, and said that nothing was lost |
| [uneven_latency_is_taken_for_a_queue](uneven_latency_is_taken_for_a_queue.md) | Uneven latency was taken for a queue |
| [unprefixed_key_counts_twice](unprefixed_key_counts_twice.md) | A UUIDv7 or a `BORN.NAME` key counted twice when it was sent again late |
| [unpublished_move_makes_a_place_a_copy](unpublished_move_makes_a_place_a_copy.md) | A quorum's new place was refused as a copy |
| [unread_answers_stop_reads](unread_answers_stop_reads.md) | A client that read nothing got other clients' scans refused |
| [upgrade_leaves_old_segments_without_a_second_object](upgrade_leaves_old_segments_without_a_second_object.md) | After a quorum's upgrade, one lost object could cost saved writes |
| [upgrade_misses_a_place_that_still_counts](upgrade_misses_a_place_that_still_counts.md) | A place that missed a quorum's upgrade denied saved writes |
| [upgrade_refuses_a_quorum](upgrade_refuses_a_quorum.md) | `upgrade` refused a quorum |
| [upgrade_waits_for_processes_of_format_3](upgrade_waits_for_processes_of_format_3.md) | `upgrade` from format 3 failed because of replicas that could no longer run |
| [url_is_cut_at_hash](url_is_cut_at_hash.md) | A write to `s3://b/depot#2/trial` landed in `s3://b/depot#1/live` |
| [usual_credentials_go_to_another_store](usual_credentials_go_to_another_store.md) | Another store was sent the home's session token |
| [value_just_read_does_not_equal_itself](value_just_read_does_not_equal_itself.md) | The libraries changed values on their way in and out |
| [value_that_is_written_back_changes](value_that_is_written_back_changes.md) | `equals` was false for a value that had just been read |
| [values_that_are_not_rows_round_trip](values_that_are_not_rows_round_trip.md) | A property test of the tides' encoding failed now and then |
| [verify_calls_a_mirror_another_database](verify_calls_a_mirror_another_database.md) | `verify` called a former mirror another database |
| [verify_fails_after_repair](verify_fails_after_repair.md) | `verify` went on failing after `repair` had succeeded |
| [verify_overlooks_copy_of_tide](verify_overlooks_copy_of_tide.md) | `verify` passed a database in which the copy of a tide or seal was lost |
| [verify_passes_with_one_holder](verify_passes_with_one_holder.md) | `verify` passed a database with only one copy of something |
| [verify_passes_without_manifest_copy](verify_passes_without_manifest_copy.md) | `verify` passed a database whose manifest had no copy |
| [verify_refuses_during_an_interrupted_move](verify_refuses_during_an_interrupted_move.md) | `verify` refused during an interrupted move |
| [version_among_merged_tides_has_other_rows](version_among_merged_tides_has_other_rows.md) | A version among tides that `repair` had merged had other rows |
| [virtual_hosted_style_ignores_the_bucket](virtual_hosted_style_ignores_the_bucket.md) | A mirror and a backup were stored in the home's own bucket |
| [waiting_batch_has_two_timestamps](waiting_batch_has_two_timestamps.md) | A batch that waited won one register and lost another against the same write |
| [waiting_extension_loses_to_reaper](waiting_extension_loses_to_reaper.md) | An extension that arrived in time lost to the reaper while it waited |
| [waiting_keyed_write_revives_row](waiting_keyed_write_revives_row.md) | A resent write that waited for its key brought a deleted row back |
| [waiting_plain_write_revives_row](waiting_plain_write_revives_row.md) | A write that waited brought a deleted row back |
| [waiting_proposal_beats_later_proposal](waiting_proposal_beats_later_proposal.md) | A keyed write that waited beat a later keyed write that no tide had decided |
| [waiting_remove_takes_out_later_keyed_add](waiting_remove_takes_out_later_keyed_add.md) | A remove that waited took out a later add with a plain key |
| [waiting_write_gets_429_for_old_tides](waiting_write_gets_429_for_old_tides.md) | A replica with little memory refused a small write that waited |
| [waiting_write_overwrites_later_value](waiting_write_overwrites_later_value.md) | A write that waited overwrote a later value that its replica already showed |
| [waiting_write_revives_row_at_equal_timestamp](waiting_write_revives_row_at_equal_timestamp.md) | A write that waited brought back a row whose later delete had the same timestamp |
| [waiting_write_undoes_later_changes](waiting_write_undoes_later_changes.md) | A write that waited for its session undid later changes |
| [wall_clock_step_misdates_a_key](wall_clock_step_misdates_a_key.md) | A step of the client's wall clock misdated a key |
| [watch_event_is_older_than_read](watch_event_is_older_than_read.md) | A watch showed a row as it was before the session's last read |
| [watch_is_ahead_of_its_session](watch_is_ahead_of_its_session.md) | A watch showed a change that the same client's next read lacked |
| [watch_is_reset_after_promotion](watch_is_reset_after_promotion.md) | A promotion dropped the kept tides |
| [watch_names_rows_that_did_not_change](watch_names_rows_that_did_not_change.md) | A watch named a row that a lower rank had left as it was |
| [watch_never_passes_slow_row](watch_never_passes_slow_row.md) | A watch never got past a row that took over 5 s to read |
| [watch_never_reaches_the_healthy_replica](watch_never_reaches_the_healthy_replica.md) | A watch never moved to the only healthy replica |
| [watch_outlasts_a_cut](watch_outlasts_a_cut.md) | A watch on a cut-off replica ended up to 2 s late |
| [watch_token_revives_row](watch_token_revives_row.md) | A watch's token let a waiting write bring back a deleted row |
| [watches_deadlock_on_memory](watches_deadlock_on_memory.md) | Watches took the memory that they were waiting for |
| [watches_take_minutes_to_resume_with_history](watches_take_minutes_to_resume_with_history.md) | With `history`, hundreds of watches took minutes to resume |
| [watching_session_outgrows_its_token](watching_session_outgrows_its_token.md) | The token of a session that only watched grew without end |
| [whole_flood_closes_sent_requests](whole_flood_closes_sent_requests.md) | A flood of whole first messages closed a token holder's new connections |
| [wiped_disk_is_never_refilled](wiped_disk_is_never_refilled.md) | A wiped disk was never refilled |
| [write_is_told_saved_after_repair_before_a_gap](write_is_told_saved_after_repair_before_a_gap.md) | A write was called saved after `repair` had emptied its segment, if later writes were kept |
| [write_is_told_saved_after_repair_emptied_it](write_is_told_saved_after_repair_emptied_it.md) | A write was called saved after `repair` had emptied its segment |
| [write_is_told_saved_behind_damaged_carrier](write_is_told_saved_behind_damaged_carrier.md) | A write was called saved after `repair` had emptied its segment, if its carrier was damaged too |
| [write_saved_after_a_seal_is_not_shown](write_saved_after_a_seal_is_not_shown.md) | A write that was saved after its log's seal was not seen by the next one |
| [writer_closes_other_writers](writer_closes_other_writers.md) | Idle connections got another writer's connection closed |
| [writes_are_saved_after_a_rollback](writes_are_saved_after_a_rollback.md) | Writes were reported as saved after a rollback |
| [writes_to_another_field_starve_conditions](writes_to_another_field_starve_conditions.md) | Plain writes to one field starved the conditional writes to another |
| [wrong_clock_behind_a_proxy_fails_the_write](wrong_clock_behind_a_proxy_fails_the_write.md) | Behind a proxy, a client with a wrong clock failed its first write |
| [wrong_clock_lets_half_a_write_win](wrong_clock_lets_half_a_write_win.md) | A wrong timestamp let half of a write win |
| [wrong_date_frees_fast_timer](wrong_date_frees_fast_timer.md) | A wrong date let a fast timer carry the database's clock over a second ahead |
| [wrong_endpoint_counts_a_fourth_store](wrong_endpoint_counts_a_fourth_store.md) | An empty bucket in a fourth store counted as a place |
| [wrong_endpoint_counts_one_store_twice](wrong_endpoint_counts_one_store_twice.md) | A process without a place's endpoint counted its own store twice |
