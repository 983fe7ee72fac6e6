# Each promise's judge

An independent tester, which was a model, made this list at `1307b89f`. Of 193 promises, 86 had a judge in a record, 91 only a test, and 16 none.
Thirteen of those have since got a case, mostly from that tester's trials. CI leaves twelve of them out, and they have never been seen to fail. L5 and L6 are too large for one machine, and only the crates' golden bytes judge G7.

"Check", "together" and "replay" are [the recorded checks](checking-the-promises.md). `module::name` is in `crates/tidewater/tests/cluster`, and paths are
under `tests/`. The tester read these tests, long ones in part, and did not run them. Most promises have several clauses, and the notes give the
gaps that it saw. Unit tests and the simulation don't count. "By hand" means that it tried the promise once, with a script that isn't kept.

| Id | Judge | Note |
| --- | --- | --- |
| P1 | check, together, replay |  |
| P2 | check, together, replay |  |
| P3 | check, together, replay |  |
| P4 | check, together, replay |  |
| P5 | check, together |  |
| P6 | check, together |  |
| P7 | check |  |
| P8 | check, together |  |
| P9 | check, together |  |
| H1 | check, together, replay |  |
| H2 | check, together |  |
| H3 | check, together, replay |  |
| H4 | together |  |
| H5 | `cases/analysts/queries.toml` |  |
| H6 | together |  |
| H7 | `damaged_store::damaged_objects_are_refused_to_every_reader_and_named_until_they_are_put_right` |  |
| H8 | together |  |
| H9 | `cases/store/loss_lease_renewal_deletes_a_teams_own_objects.py` | Only the notes of leases |
| H10 | together |  |
| H11 | together |  |
| H12 | together |  |
| H13 | together |  |
| H14 | `cases/cluster/wrong_newest_snapshot_hides_a_stale_region.py` |  |
| H15 | together |  |
| H16 | together |  |
| H17 | `cases/recovery/wrong_sound_object_is_called_damaged_after_one_bad_download.py`, `cases/recovery/loss_upload_damaged_on_its_way_is_confirmed.py` | Scrubbing: none, by hand. It held |
| H18 | `cases/load/promise_unanswered_puts_stop_writes_beside_an_empty_buffer.py` | Not the exit without conditional puts |
| H19 | `cases/store/promise_replaced_files_outstay_or_miss_their_grace.py` | Not the sweep of crashed writers' files |
| H20 | together |  |
| H21 | together |  |
| H22 | together |  |
| K1 | check, together, replay |  |
| K2 | `tokens::an_idempotency_key_opens_no_reply_that_its_token_could_not_have_had` |  |
| T1 | check, together, replay |  |
| T2 | check, replay |  |
| T3 | check, replay |  |
| T4 | `limits::work_stops_when_its_client_has_gone` |  |
| T5 | replay |  |
| E1 | check, together, replay |  |
| E2 | check, together |  |
| T6 | replay, `cases/clients/wrong_repeated_commit_says_to_rerun_a_committed_transaction.py` |  |
| T7 | `websocket::gos_client_writes_only_in_a_transaction`, `cases/clients/loss_python_savepoint_is_accepted_and_lost.py` |  |
| T8 | `websocket::each_breach_closes_with_its_own_code` |  |
| T9 | `websocket::text_that_is_not_utf8_comes_with_its_bytes` |  |
| E3 | `limits::crashes::a_statement_that_has_crashed_a_node_is_refused_there_and_named`, `limits::crashes::a_panic_in_the_engine_fails_only_its_request` | The crash is planted |
| V1 | check, together |  |
| V2 | together |  |
| V3 | together |  |
| V4 | together |  |
| V5 | `mending::one_repair_runs_once_on_each_database_whose_upgrade_failed` |  |
| V6 | `cases/schemas/wrong_likely_with_a_collation_ignores_a_retype.py` | One form, and a refusal passes |
| V7 | `cases/schemas/wrong_old_clients_delete_takes_a_newer_collation.py`, `cases/schemas/wrong_drop_table_hands_children_to_later_rows.py` | Collations and children |
| V8 | `cases/schemas/stop_refused_publish_has_retired_the_version_in_use.py` | A mistake only |
| V9 | `cases/schemas/promise_large_release_stops_reads_of_an_older_version.py` | Older reads |
| V10 | `cases/load/promise_reads_stop_in_an_outage_while_an_upgrade_is_put_off.py` |  |
| V11 | `mending::one_repair_runs_once_on_each_database_whose_upgrade_failed` |  |
| V12 | `cases/cluster/wrong_lock_succeeds_while_a_region_lacks_it.py` |  |
| V13 | `cases/schemas/stop_own_view_is_ruined_by_a_rename.py` | Renames |
| V14 | `cases/schemas/stop_create_fails_after_thousands_of_releases.py` | Not the millisecond |
| N1 | check, together |  |
| N2 | check, together |  |
| M1 | check, together |  |
| M2 | check |  |
| M3 | together, `nodes::an_added_node_takes_its_share_and_a_drained_one_can_be_switched_off` |  |
| M4 | `cases/load/promise_evacuation_moves_under_5000_homes_a_minute.py` | Tiny homes, with no latency |
| M5 | `evacuation::an_evacuation_outlives_its_driver_and_its_caller` |  |
| M6 | `nodes::an_added_node_takes_its_share_and_a_drained_one_can_be_switched_off` |  |
| C1 | check, together |  |
| C2 | check, together |  |
| C3 | check, together |  |
| C4 | `history::copies_are_exact_and_a_failed_one_leaves_nothing` |  |
| C5 | together | Only whole and one-table restores |
| C6 | check |  |
| C7 | `history::support_can_see_what_changed_and_put_it_back`, `narrow_restores::a_counter_outlasts_its_table` | Preview and counters |
| R1 | check, together, replay |  |
| R2 | check |  |
| R3 | check |  |
| R4 | check |  |
| R5 | check | Faults, judged under P1 to P3 and R1 |
| R6 | together |  |
| R7 | together |  |
| R8 | `one_history::a_cluster_comes_back_from_a_copy_of_its_bucket` |  |
| R9 | `one_history::another_clusters_store_or_folder_is_refused_and_left_as_it_was` |  |
| R10 | `cases/cluster/loss_region_listed_as_spanning_does_not_span.py` |  |
| R11 | `cases/load/stop_reads_hang_when_two_disks_are_full.py`, `cases/cluster/wrong_transaction_commits_under_a_clock_known_to_be_wrong.py` | A failed sync: see D3 |
| R12 | `vouching::a_group_that_was_put_back_from_files_serves_no_old_rows_though_nobody_heard_of_the_rest` |  |
| R13 | `cases/replicas/loss_two_put_back_members_that_had_shipped_oust_the_thirds_later_writes.py` |  |
| R14 | `one_history::a_script_must_say_yes_before_a_reseed_discards_writes_for_good`, `cases/recovery/loss_write_off_over_http_deletes_without_consent.py` |  |
| R15 | together |  |
| R16 | `cases/recovery/wrong_check_backup_passes_truncated_files.py`, `one_history::a_cluster_comes_back_from_a_copy_of_its_bucket` |  |
| R17 | `catalog::a_region_serves_without_the_catalog_and_catches_up_on_what_it_missed` |  |
| R18 | `cases/cluster/stop_one_cut_link_fails_requests_at_ready_edges.py` |  |
| R19 | `cases/cluster/promise_edge_that_loses_some_packets_stays_in_service.py` |  |
| A1 | check |  |
| A2 | check |  |
| A3 | check |  |
| A4 | `tokens::a_retired_key_voids_its_tokens_and_no_token_is_ever_logged`, `live::tokens::an_idle_stream_ends_when_its_token_expires_or_is_revoked` |  |
| A5 | `tokens::a_retired_key_voids_its_tokens_and_no_token_is_ever_logged`, `front_door::bad_requests_get_their_errors_and_change_nothing` | Logs and origins |
| A6 | `cases/access/leak_sql_reaches_beyond_its_database.py` |  |
| U1 | check |  |
| U2 | `top::top_names_the_busiest_and_the_slowest_and_no_value` | `top` only |
| A7 | `tokens::an_app_s_token_opens_creates_and_makes_tokens_for_that_app_alone` | Not `--manage` |
| A8 | `tokens::each_token_opens_its_own_doors_on_every_kind_of_node` |  |
| A9 | `tokens::one_token_is_revoked_by_itself_and_stays_so_whatever_is_lost` | By id |
| A10 | `live::tokens::an_idle_stream_ends_when_its_token_expires_or_is_revoked`, `tokens::one_token_is_revoked_by_itself_and_stays_so_whatever_is_lost` |  |
| A11 | `cases/cluster/stop_renewed_certificate_is_never_shown.py` | It allows 75 s, not one |
| A12 | `cases/access/leak_full_text_index_shows_deleted_rows.py`, `tokens::each_token_opens_its_own_doors_on_every_kind_of_node` |  |
| A13 | `cases/cluster/stop_lake_cannot_take_its_keys_from_a_role.py` | `use_role` only |
| L1 | check |  |
| L2 | check |  |
| L3 | `cases/load/stop_one_tenants_transactions_depose_leaders.py` |  |
| L4 | `front_door::bad_requests_get_their_errors_and_change_nothing` |  |
| L5 | **none** | Too large to try |
| L6 | **none** | Too large to try |
| L7 | `cases/load/stop_past_reads_fill_lake_memory.py` | Memory only |
| L8 | `cases/load/promise_edge_keeps_too_much_log_for_a_member_that_is_away.py` | One small database |
| L9 | `cases/load/promise_flood_of_a_few_databases_shuts_out_the_rest.py` | Not equal shares |
| L10 | `cases/engine/promise_limits_differ_from_the_manuals.py` | Not the 10 GiB |
| L11 | `main_job::the_benchmark_reports_its_figures_with_nothing_wrong` | Its answers only. The published figures: none |
| S1 | check |  |
| S2 | check |  |
| S3 | `stopping::an_edge_is_ready_without_the_catalog_and_the_lake_but_not_without_its_peers` |  |
| S4 | together |  |
| X1 | check, together, replay |  |
| G1 | `fixture::every_earlier_version_s_data_opens_whole` |  |
| G2 | `updates::a_build_that_is_too_new_or_too_old_exits_having_changed_nothing` |  |
| S5 | `cases/cluster/loss_longer_retention_is_ignored_and_history_expires.py`, `residency::copies_that_are_outside_when_the_setting_is_added_are_named_and_move_in` |  |
| S6 | `cases/cluster/stop_node_freezes_when_its_log_is_not_read.py` | The log only |
| S7 | `main_job::the_demo_gets_every_answer_right`, `schemas::the_manuals_example_does_what_it_says` | Not the list of known issues |
| X2 | replay, `cases/replicas/promise_two_edges_of_a_group_are_both_told_that_they_may_stop.py` | **Broken**, see FINDS.md |
| G3 | `updates::the_promises_hold_under_faults_through_an_update_a_rollback_and_finalizing` |  |
| G4 | `updates::groups_log_their_leaders_only_once_that_can_no_longer_be_rolled_back` |  |
| G5 | `updates::each_node_s_version_is_shown_and_finalizing_waits_for_those_that_are_needed` |  |
| G6 | `fixture::every_earlier_version_s_data_opens_whole_after_kills_in_its_first_starts` |  |
| G7 | **none** | By hand: the bucket's objects start with a magic, and a version unless Parquet. No more was tried |
| G8 | `one_history::a_node_whose_cluster_id_is_damaged_starts_and_writes_it_again` | Garbage in packs: none |
| W1 | replay, `leases::a_region_that_reaches_neither_stops_and_says_why_until_an_operator_vouches` |  |
| W2 | `leases::edges_that_restart_one_by_one_while_cut_off_serve_under_their_peers_leases` | It doesn't assert that the lease is no longer |
| W3 | `write_off::p3_a_region_that_was_only_cut_off_is_recovered_elsewhere_and_fenced_when_it_returns` |  |
| W4 | `leases::a_write_off_fences_at_once_and_recovers_nothing_while_a_lease_may_run` |  |
| W5 | `write_off::a_written_off_copy_is_exported_though_its_members_know_of_deaths_or_one_is_gone` |  |
| W6 | `leases::a_token_whose_revocation_missed_some_nodes_reads_nothing_there_after_their_lease` |  |
| W7 | together |  |
| CT1 | `cases/cluster/wrong_transaction_commits_under_a_clock_known_to_be_wrong.py` |  |
| CT2 | `cases/cluster/wrong_reply_shows_a_commit_before_its_time.py` | On one clock |
| CT3 | `cases/cluster/wrong_read_at_a_time_has_later_write_without_earlier.py` |  |
| CT4 | `cases/cluster/wrong_edge_with_wrong_clock_leads_beside_dead_member.py` | Not the warning |
| CT5 | `cases/cluster/loss_one_regions_fast_clocks_expire_history.py` | Expiry only |
| CU1 | `cases/load/stop_copy_never_ends_under_writes.py`, `cases/overload/promise_copy_over_a_narrow_link_sends_each_page_many_times.py` | Not "only the pages that differ" |
| CU2 | `cases/load/promise_edge_keeps_too_much_log_for_a_member_that_is_away.py` | The 313 MiB that the tester saw were 256 and what no checkpoint had yet covered |
| CU3 | `leases::edges_that_restart_one_by_one_while_cut_off_serve_under_their_peers_leases`, `nodes::an_added_node_takes_its_share_and_a_drained_one_can_be_switched_off` | Readiness and share, not the second's wait |
| Z1 | `cases/cluster/stop_groups_die_with_one_zone.py` |  |
| Z2 | `cases/cluster/stop_two_machines_stop_sign_ins_everywhere.py` |  |
| Z3 | `cases/cluster/promise_spanning_group_takes_members_from_far_regions.py` |  |
| D1 | `cases/cluster/stop_edge_whose_disk_hangs_is_never_replaced.py` |  |
| D2 | `cases/replicas/promise_unreadable_pages_are_not_served_by_the_peers.py` | Not a log's end |
| D3 | `cases/replicas/promise_edge_goes_on_after_its_log_failed_to_sync.py` |  |
| D4 | `cases/recovery/stop_page_lost_on_two_members_is_never_mended_or_reported.py` |  |
| D5 | `cases/replicas/loss_drain_takes_away_the_only_sound_copy.py` |  |
| D6 | `cases/load/stop_reads_hang_when_two_disks_are_full.py` |  |
| ST1 | together |  |
| ST2 | together |  |
| ST3 | `cases/schemas/promise_rollout_stops_when_upgrades_fail.py` |  |
| ST4 | together |  |
| ST5 | `cases/schemas/promise_withdrawn_release_runs_nowhere_else.py` |  |
| ST6 | together |  |
| ST7 | `undo::only_cells_that_nobody_has_written_since_go_back` |  |
| F1 | together, replay |  |
| F2 | together, replay |  |
| F3 | together |  |
| F4 | together |  |
| F5 | `live::databases::a_slow_listener_holds_up_nobody_is_dropped_and_can_resume` | Not the counts |
| Y1 | together |  |
| Y2 | together |  |
| Y3 | together |  |
| Y4 | together | Only that cursors are hidden |
| ER1 | together |  |
| ER2 | together |  |
| ER3 | together |  |
| ER4 | `erasures::an_old_bucket_and_old_lake_nodes_do_not_bring_it_back` |  |
| ER5 | `erasures::it_previews_with_the_forks_needs_yes_and_an_admin_and_is_audited` |  |
| J1 | together |  |
| J2 | together |  |
| J3 | `residency::copies_that_are_outside_when_the_setting_is_added_are_named_and_move_in` |  |
| RS1 | together |  |
| RS2 | together |  |
| CL1 | clients/js/package-faults.test.js: "no request fails and no write is doubled when a leader is killed" |  |
| CL2 | clients/js/package.test.js: "a refusal after a lost reply leaves the outcome unknown". Its server is a mock |  |
| CL3 | clients/js/package.test.js: "it finds the leader with a database's token, and follows a move" |  |
| CL4 | `websocket::each_breach_closes_with_its_own_code`, `front_door::bad_requests_get_their_errors_and_change_nothing` | And clients/js/http2.test.js. Replay sends Hrana 3 to every node |
| CL5 | clients/js/http2.test.js: "a large request and its reply are whole, and one too large is refused alone" |  |
| CL6 | As CL3. Check judges positions under P3 |  |
| CL7 | `balancer::a_rolling_restart_fails_no_request_and_a_kill_loses_or_doubles_none` |  |
