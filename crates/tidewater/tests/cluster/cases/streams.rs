//! The cases in `tests/cases/streams`.

cases! {
    loss_apps_stream_skips_writes_that_a_withdrawal_brings_back,
    wrong_apps_stream_keeps_old_values_of_a_replaced_column,
    wrong_apps_stream_lacks_an_upgrades_updates_after_a_reseed,
    wrong_apps_stream_mixes_two_keys_while_a_key_is_staged,
    wrong_feed_by_time_misses_the_end_of_a_stage,
    wrong_lake_shows_a_default_that_the_feed_lacks_after_a_failed_upgrade fails with "gives {1: None",
    wrong_older_listener_keeps_deleted_rows_after_a_release_adds_a_key,
}
