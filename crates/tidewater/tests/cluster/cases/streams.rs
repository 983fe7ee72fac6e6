//! The cases in `tests/cases/streams`.

cases! {
    loss_apps_stream_skips_writes_that_a_withdrawal_brings_back,
    promise_every_feed_ends_equal_or_refused_after_random_releases,
    stop_listeners_of_a_stalled_edge_never_resume_behind_the_balancer,
    stop_live_board_that_opens_before_its_stage_stays_blank,
    stop_one_failed_upgrade_keeps_ending_the_apps_stream,
    stop_position_of_a_read_is_refused_for_good_once_a_namesake_is_erased,
    stop_sixth_live_board_hangs_a_browser_behind_the_balancer,
    stop_unread_stream_holds_up_other_clients_of_the_balancer,
    stop_updates_after_a_failed_upgrade_end_the_apps_stream fails with "an update was refused",
    wrong_apps_stream_keeps_old_values_of_a_replaced_column,
    wrong_apps_stream_lacks_an_upgrades_updates_after_a_reseed,
    wrong_apps_stream_mixes_two_keys_while_a_key_is_staged,
    wrong_feed_by_lsn_misses_the_end_of_a_stage fails with "gives {1: None",
    wrong_feed_by_time_misses_the_end_of_a_stage,
    wrong_lake_shows_a_default_that_the_feed_lacks_after_a_failed_upgrade fails with "gives {1: None",
    wrong_listener_misses_writes_of_a_database_that_a_write_off_started_again,
    wrong_live_board_merges_keys_past_2_to_the_53,
    wrong_older_listener_hears_nothing_of_a_remade_search_table,
    wrong_older_listener_keeps_deleted_rows_after_a_release_adds_a_key,
}
